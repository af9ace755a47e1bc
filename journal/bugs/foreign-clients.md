# Foreign clients degraded a model, and unchecked groups have no routing

**Found by** the developers (K8, K27), and reproduced by an independent tester (a model) with `k27_foreign_voters_replace_model.py`, with and without `--unchecked`.

Seven devices of an unrelated language, too few for a group, reported in other hours than a community of 30. Its error rose from 0.06 to 0.3 or 0.5.
Their updates had full weight, and their offers made the group checked by their own votes.

Testers broke three versions of a fix, and all are undone.
The script's worst error was then 0.46 without reports. With them it was 0.26 to 0.31 in 5 runs, and 0.27 to 0.33 in 4 on 0.3.0; its limit is 0.30.

## The fix: whoever can release can have a group

**Cause.** 5 clients suffice for a release and for a trial's quorum, but a split needed 8. So 5 to 7 foreign devices had no group, and moved their host's model alone.

**Fix.** The default of `min_group_clients` is 5. A split needs the same loss gain as before. The rules that give up on a group or a spare still wait for 8 clients (`Config.GetMinTestClients`).

**Tests.** `TestForeignClientsDoNotDegradeModel` has 4, 5 and 7 foreign devices; with 7 the error falls from 0.42 and 0.58 to 0.09. In `TestMinorityWithDisjointVocabularyLearns` it falls from 0.68 to 0.12; 0.3.0 has 0.69 there.
Both pass with 12 of 12 seeds. The script's worst error is 0.11 with reports, and 0.09 without.

**Cost.** A few more groups for topics, and a transient excess over the initial model that is up to 0.035 larger. With seed 1 that community is in another host for two hours, and gets its own group 5 hours earlier. In process, before and after, with [the earlier search](harm-without-a-group.md#a-dialect-of-7-in-a-group-of-30-k26) and [the second pin](bad-substitutes.md):

| Workload, seed | Groups | Recovered in both | Mean gap | Worst excess |
|---|---|---|---|---|
| `dialects-hard`, 1 | 30, 30 | 30 | 0.048, 0.047 | 0.055, 0.086 |
| `dialects-hard`, 2 | 30, 30 | 30 | 0.046, 0.048 | 0.048, 0.083 |
| `dialects-hard`, 3 | 30, 30 | 30 | 0.048, 0.046 | 0.068, 0.066 |
| `dialects`, 1 | 30, 30 | 30 | 0.035, 0.035 | 0.013, 0.021 |
| `dialects`, no reports, 1 | 30, 30 | 30 | 0.043, 0.043 | 0.073, 0.091 |
| `languages`, 1 | 17, 18 | 17 | 0.056, 0.055 | 0.000, 0.000 |
| `languages`, nightly, 1 | 17, 18 | 17 | 0.161, 0.156 | 0.000, 0.001 |
| `languages-topical`, 1 | 29, 33 | 16 | 0.101, 0.094 | 0.008, 0.008 |

`single` keeps one group. A minimum of 8 for a spare's clients did not lower the excess.

**What remains.** An existing task stores its setting, so its operator must lower it. Under 5 devices with a disjoint vocabulary still hardly learn: `TestDisjointMinorityBelowMinGroupClientsLearns` is an expected failure.
A trial that also passes if all foreign voters gain, and the others lose nothing on average, gave 7 such devices 0.14 to 0.26. It was not kept, since it waives the promised quorum.

## The weight cut was undone

The last version gave an update a hundredth of its weight, and left it out of the share of evaluators, if it was trained from its group's model and all of these held:

- Its signature projected below 0.25 on the centroid. That was also 4 standard deviations low, both by the spread of the group's other clients and if all of its own distance was noise.
- Its delta pointed along the centroid, and so back toward the initial model, by 4 times what chance explains.
- The centroid was not noisy, merged or anchored, the task was not private, and most of the group's last 32 clients had not become unrelated within a day.

An independent tester (a model) showed three regressions with `drift_freezes_model.py` and `compare_training.py`. The figures are the final German loss on real processes; the initial model has 4.6.

| Case | With the cut | 0.3.0 | Undone | Test |
|---|---|---|---|---|
| 100 German devices join a pilot of 7 English ones | 5.13 | 3.41 | 3.41 | `TestFleetLearnsAfterSmallPilotWithOtherData` |
| 20 devices that report every second day switch to German | 4.64 | 3.59 | 3.61 | `TestSmallGroupWithInfrequentRoundsFollowsDrift` |
| 7 German devices beside 30 English ones, without reports | 6.25 | 4.64 | 4.58 | `TestMinorityWithoutGroupInfluencesUncheckedModel` |

The rule assumed that a split or the centroid soon follows such clients. But a split needs 8 clients on each side, an old centroid moves slowly, and the exemption for a drift applied once and only to known IDs.
The cut, the exclusion from the share of evaluators and the spread of the projections are removed. The rule on a trial's foreign voters remains: with it, the tester's five cases with reports end at most 0.02 above 0.3.0.

## Routing in unchecked groups was undone

At first an unrelated client of an unchecked group got a substitute or the initial model. That lowered the worst excess of nightly `languages` without reports from 1.33 to 0.11.
An independent tester (a model) then showed a new bug with `label_skew_gets_initial_model.py`: with Dirichlet label skew, 4 to 6 of 60 honest devices kept the untrained model for good, at an accuracy of 0.03 to 0.26.

| Rule | Worst excess, nightly `languages` | Devices of 60 on the untrained model; with a stronger skew |
|---|---|---|
| Routing below 0.25 | 0.11 | 4 to 6; not run |
| Also 4 deviations below the other clients | 0.63 | 0; 1 |
| No routing, only the weight (also undone) | 1.31 | Not run; 0, at the accuracy of 0.3.0 |

A device with only a rare label and a device of another language have equally unrelated signatures, and the model suits only the first. Without reports nothing tells them apart, or corrects a wrong choice.
The old harm ends with a split, and the new one did not. `TestUncheckedModelReachesOutlierThatItSuits` holds the first case, and `TestUncheckedModelIsNotServedToUnrelatedClients` stays an expected failure.

## Other failed attempts

Treating unrelated updates as maximally stale lengthened the optimizer's round, and the error 16 hours after a drift was 0.58 instead of 0.09.

The same tester showed two more bugs of the first version, which are gone:

- By its signature alone, a minority of 7 with another vocabulary was unrelated and never learned (`disjoint_minority_never_learns.py`). Hence the condition on the delta.
  With `min_group_clients` 8 that script still showed in some runs, as on 0.3.0: in 1 of 3 runs, and 1 of 2 there.
  `TestMinorityWithDisjointVocabularyLearns` showed that symptom in process, with a workload of its own. It needs loss reports and a minority that joins a converged group:
  after 60 rounds, 16 of 20 such runs were worse than local-only training, and none of 60 others. In the test the minority's error is 0.68 with the served model and 0.17 with the candidate,
  and the last 75 epochs released nothing. So the release check holds back a candidate that has learned; the majority's error is 0.05 with both.
- The child of an unchecked group restarted from the initial model if the inherited one did not cover its centroid. That lowered the worst excess of `languages` from 0.86 to 0.51,
  but took a good model from a community with a smaller vocabulary: 0.05 to 1.02 (`split_withdraws_trained_model.py`). It was undone.

## Workloads

In process, seed 1, before these fixes and with all those of releases and routing. The same numbers of communities are recovered: 17 of `languages`, and 30 of `dialects-hard`. The later runs also have the grouping fixes of that time, and the weight cut. They were not repeated without it.

| Workload | Mean gap | Worst gap | Worst excess |
|---|---|---|---|
| `languages` | 0.057, 0.056 | 0.233, 0.263 | 0.00, 0.00 |
| `dialects-hard` | 0.047, 0.048 | 0.100, 0.103 | 0.086, 0.055 |
| `languages`, no reports | 0.075, 0.075 | 0.259, 0.260 | 0.86, 1.37 |
| `languages`, nightly, no reports | 0.181, 0.182 | 0.421, 0.434 | 1.33, 1.34 |

The 1.37 is German in its first hour, around its split. It came with the cut in weight: a foreign community did not adapt its host's model, so it lost more until it had a group.
