# Five faults of a trial's quorum

**Found by** independent testers (models).

| Script | Cause | Fix | Test that failed before |
|---|---|---|---|
| `majority_of_half_passes_trial.py`: 8 of 15 reports passed a trial in a group of 30 | The last 15 uploaders counted as all clients of a group of up to twice the votes | If that list is full, the estimated count must not exceed the votes. Every reporter of the last day must have voted too | `TestMajorityOfSomeClientsIsNoQuorum` |
| `repeated_trials_raise_quorum.py`: `held_count` 325 for one candidate | Each retrial counted | A candidate that was found worse gets no further trial until it or the served model changes. Retrials without a count would give false reports unlimited chances | `TestUnchangedCandidateIsHeldOnce` |
| `replayed_report_delays_releases.py`: one client held releases for 10 minutes | Every report moved the running latency | A resent report changes nothing. The latency is the median over the distinct reporters, so hoarded tickets gain nothing either | `TestResentReportChangesNothing`, `TestLateReportsOfOneClientDelayNoTrial` |
| `k51_error_rate_reaches_no_quorum.py`: no release | Ties counted against the quorum, and made every other difference an outlier | Ties count in the mean and the veto only | `TestTiedVotesAreAbstentions`, `TestTiedReportsDoNotPreventReleases` |
| `k28_drift_stops_releases.py`: the initial model for 24 hours | Drifted clients counted as a foreign community | A group remembers its last 32 reporters that were not foreign. The rule for voters lapses once most of them have returned as foreign | `TestReleasesFollowDriftOfAllSignatures` |

**Cost.** Up to 0.7 KB more state for each checked group. A trial of tied reports lasts up to 192 reports instead of 24.
False reports weigh more among ties. They can then pass a model that nearly all honest clients cannot tell from the served one.

## Ties narrowed the promised quorum

An independent review (a model) found that every tie was left out, so 5 of 8 reports passed a trial if 3 were tied. The promise (L20) is 7 of 8.

**Fix.** Ties count against the quorum again, as in 0.3.0, unless they are over a third of at least 24 reports, or of an exhausted poll. Test: `TestOccasionalTiesCountAgainstTheQuorum`.

**What conflicts.** With more ties, no model reaches 16 of 24, and 0.3.0 served the initial model forever, which breaks a promise (K51).
In `TestTiedReportsDoNotPreventReleases` a tenth of the clients reports a gain and all others tie. A false tenth can send exactly those reports, so no rule both releases there and excludes what a false fifth can explain.
The exception stays, since K51 needs only plain use, and a bad release needs colluding clients too. Such a group still needs two standard errors over all reports, and the quorum among the untied ones.

**What remains.** The script of K51, which draws new data in each run, still shows the bug in 2 of 30 runs, both with and without this change.
`TestErrorRateOfFewExamplesReleasesTrainedModel` is an expected failure for one such data set.

In process, 12 of 300 data sets end worse than local-only training. In each of them, all 200 held-out examples together favor the candidate by at most 1.4 standard errors.
In the test it corrects 11 of them and breaks 12, although its true error rate is 0.13 against 0.22. So the reports lack the evidence that L20 requires for its release.

| Attempt, for a poll with mostly ties | Data sets of 300 |
|---|---|
| None | 12 |
| The trial continues beyond 24 untied reports | 13 |
| A finished poll passes a gain of one standard error, without a quorum | 2 |
| It passes any mean gain | 1 |
| It passes any point that is not significantly worse | 0 |

The last three were not kept: they give up L20, and a false fifth could pass a bad model. Without any change, no data set fails with the log loss of the same examples, or with the error rate of 5.

The exception for ties is a known issue against L20: `TestFalseFifthAmongTiesPassesNoTrial` is an expected failure.
