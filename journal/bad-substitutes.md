# Bad substitutes, and a first release that replaced a good one

**Found by** the developers (K1, K2), and reproduced by the independent tester `known` (a model) with `k01_substitute_spreads_bad_model.py` and `k02_first_release_replaces_substitute.py` (N2.9).

**A bad release reached the followers.** A paused dialect got its language's model. When the language's data turned faulty, the dialect's error rose from 0.18 to 4, since a substitute was always its group's latest release.

A group whose reporters mostly get one substitute now stores that version, and a frozen later one. Its sampled clients evaluate both, and the later one is deployed once most of 3 find it no worse.
That needs no quorum, since the model has passed a trial. A new value of the ticket's source field marks these requests, so no ticket or ledger record changes.
`Acfl-Model-Version` names the pinned version, and `acfl verify` compares the body with the one that the group served then.
Tests: `TestBadSubstituteDoesNotReachPausedGroup`, `TestSubstituteAdvancesOnlyToVersionsThatItsFollowersAccept`, `TestRollbackWithdrawsAPinnedSubstitute`.

**A first release replaced the substitute.** The error rose from 0.21 to 0.94, since deltas that were trained from the substitute were added to the initial model.
If most of a new group's updates were trained from another model, its first release now steps from the model that a client at its centroid gets. Test: `TestFirstUncheckedReleaseStartsFromTheSubstitute`.

**Cost.** A following group stores up to two more models, its sampled clients evaluate one more, and it follows a few reports late. [Foreign clients](foreign-clients.md) has the workloads.

**What remains.** A group pins one substitute. A minority that gets another, and a group without reports, still get the latest release: nothing could accept a later version for them.

The independent tester `check-learning` (a model) showed with `pin_ends_with_source_group.py` that a pin ended when its group was merged, and the retained bad model arrived: 0.22 to 2.02.
A pin now lasts while that group's model is retained (`TestPinOutlastsTheMergeOfItsGroup`). It still ends after 3 days of updates without a report, since it could otherwise never advance, and at a [merge into the pinning group](merge-serves-pinned-model.md).

**An idle group lost its pin**, since those 3 days also passed without any update. Only the time in which the group has updates now counts, with a gap as at most one day.
Tests: `TestBadSubstituteDoesNotReachIdleGroup`, `TestPinEndsOnceAnActiveGroupStopsReporting`. An idle group keeps its two models until it retires.

In the two remaining cases the error rises from under 0.4 to over 4. Each has an expected failure, and these designs were rejected without a trial:

- `TestBadSubstituteDoesNotReachGroupWithoutReports`. A pin that updates start would pass this test, and only delay the bad model until the pin expires. Without an expiry the group would keep the first, hardly trained version forever.
  A delta does not say which of two models is better, since the client's learning rate is unknown.
- `TestBadSubstituteDoesNotReachMinorityOfGroup`. A pin for each substitute keeps up to two more models on every node for each pair of neighboring groups. A minority of under 3 reporters would never advance its pin.
