# Bad substitutes, and a first release that replaced a good one

**Found by** the developers (K1, K2), and reproduced by an independent tester (a model) with `k01_substitute_spreads_bad_model.py` and `k02_first_release_replaces_substitute.py`.

**A bad release reached the followers.** A paused dialect got its language's model. When the language's data turned faulty, the dialect's error rose from 0.18 to 4, since a substitute was always its group's latest release.

A group whose reporters mostly get one substitute now stores that version, and a frozen later one. Its sampled clients evaluate both, and the later one is deployed once most of 3 find it no worse.
That needs no quorum, since the model has passed a trial. A new value of the ticket's source field marks these requests, so no ticket or ledger record changes.
`Acfl-Model-Version` names the pinned version, and `acfl verify` compares the body with the one that the group served then.
Tests: `TestBadSubstituteDoesNotReachPausedGroup`, `TestSubstituteAdvancesOnlyToVersionsThatItsFollowersAccept`, `TestRollbackWithdrawsAPinnedSubstitute`.

**A first release replaced the substitute.** The error rose from 0.21 to 0.94, since deltas that were trained from the substitute were added to the initial model.
If most of a new group's updates were trained from another model, its first release now steps from the model that a client at its centroid gets. Test: `TestFirstUncheckedReleaseStartsFromTheSubstitute`.

**Cost.** A following group stores up to two more models, its sampled clients evaluate one more, and it follows a few reports late. [Foreign clients](foreign-clients.md) has the workloads.

An independent tester (a model) showed with `pin_ends_with_source_group.py` that a pin ended when its group was merged, and the retained bad model arrived: 0.22 to 2.02.
A pin now lasts while that group's model is retained (`TestPinOutlastsTheMergeOfItsGroup`). It still ends after 3 days of updates without a report, since it could otherwise never advance, and at a [merge into the pinning group](merge-serves-pinned-model.md).

**An idle group lost its pin**, since those 3 days also passed without any update. Only the time in which the group has updates now counts, with a gap as at most one day.
Tests: `TestBadSubstituteDoesNotReachIdleGroup`, `TestPinEndsOnceAnActiveGroupStopsReporting`. An idle group keeps its two models until it retires.

## A minority, and a group without reports

A group pinned one substitute, and only by reports. For other clients the error still rose from under 0.4 to over 4.

**Fix.** A group has up to two pins, and one vote can decide a minority's. A paused group also starts a pin from an update, and keeps it beyond the 3 days. Any other group without reports soon serves its own model.
Nobody may ever vote on such a pin, and it must not keep a hardly trained model. So it ends once the substitute's mass has doubled, unless its last vote was a rejection.

**Tests.** `TestBadSubstituteDoesNotReachGroupWithoutReports`, `TestBadSubstituteDoesNotReachMinorityOfGroup`, `TestMinorityKeepsPinWhileItRejectsLaterVersions`, `TestGroupWithoutReportsDoesNotKeepEarlySubstitute`.

**Cost.** Up to four pinned models for a group instead of two. Clients without reports can get a substitute with half of its training. With seed 1, the summaries of `dialects-hard` and `languages-topical` are unchanged.

**What remains.** Without reports, the protection lasts only for as many updates as the substitute had before, in which an operator must roll it back. A delta does not say which of two models is better, since the client's learning rate is unknown.
`TestBadSubstituteWithDoubledMassDoesNotReachGroupWithoutReports` is an expected failure. A third substitute and a foreign client have no pin.

**Failed attempts.** The pin outlasted the doubling if the latest release differed too much from the pinned model, both taken relative to the initial one. The follower's error after 60 epochs:

| The pin stays | Early pin | Fault of the test | Milder fault | Both communities drift like that fault |
|---|---|---|---|---|
| Never (current) | 0.02 | 4.30 | 1.29 | 0.02 |
| Always | 0.70 | 0.03 | 0.03 | 4.30 |
| If the model has moved further than before the pin | 0.70 | 0.03 | 0.03 | 4.30 |
| Below a cosine of 0.5 | 0.02 | 0.03 | 1.29 | 4.30 |
| Below a cosine of 0.9 | 0.02 | 0.03 | 0.03 | 4.30 |

The fault and the drift send the coordinator identical requests, so no rule serves both. The cosine also keeps [early pins](idle-group-keeps-early-pin.md) of a text model:
on a generated mixture without faults, 17 of 21 later releases were below 0.9 against their group's first, and 11 below 0.5.

**Rejected without a trial.** The substitute's own group could hold back its former model from others after a sudden large gain. Its recovery from a fault looks the same, and would hold the bad model.
