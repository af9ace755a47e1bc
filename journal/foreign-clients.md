# Foreign clients degraded a model, and unchecked groups had no routing

**Found by** the developers (K8, K27), and reproduced by the independent tester `known` (a model) with `k27_foreign_voters_replace_model.py`, with and without `--unchecked` (N2.10).

Seven devices of an unrelated language, too few for a group, reported in other hours than a community of 30. Its error rose from 0.06 to 0.3 or 0.5, and without reports they got a model worse than the initial one.
Their updates had full weight, their offers made the group checked by their own votes, and an unchecked model went to every client.

**Fix.** A client is unrelated if its signature projects below 0.25 on its group's centroid, and no coverage includes it.
The projection must also be 4 standard deviations below 1, if all of the client's distance is noise. Otherwise clients with few examples lost their model by chance (`TestNoisySignatureDoesNotMakeAClientUnrelated`).

- It gets a checked substitute or the initial model, also in an unchecked group. That needs no stored vector, and one dot product in a check-in.
- Its ticket marks its update, which has a hundredth of its weight and does not count in the share of evaluators. An update that reaches a group split off since then keeps its weight.
- The child of an unchecked group is routed like a new group if the inherited model does not cover its centroid, and its first release steps from the model that its clients got.
- The rule lapses for a day when most of the group's last 32 clients return as unrelated, so a drift is followed as before. It never applies to a noisy, merged or anchored centroid, or in a private task.

Tests: `TestForeignClientsDoNotDegradeModel`, `TestUncheckedModelIsNotServedToUnrelatedClients`, `TestUnrelatedChildOfAnUncheckedGroupStartsFromTheInitialModel`, and `TestReleasesFollowDriftOfAllSignatures` without reports.

**Failed attempts.** Treating such updates as maximally stale lengthened the optimizer's round, and the error 16 hours after a drift was 0.58 instead of 0.09.
Routing alone left the worst excess of unchecked `languages` at 1.38, from the children of splits. Restarting such a child on its signature alone raised honest losses in 6 of 17 random histories, hence the condition on its updates.

**Workloads**, in process, seed 1, before and after this fix and that of [substitutes](bad-substitutes.md). The same communities are recovered.

| Workload | Reports | Mean gap | Worst gap | Worst excess |
|---|---|---|---|---|
| `languages` | No | 0.075, 0.076 | 0.259, 0.253 | 0.86, 0.51 |
| `languages`, nightly | No | 0.181, 0.178 | 0.421, 0.416 | 1.33, 0.11 |
| `languages-topical` | No | 0.130, 0.131 | 0.351, 0.353 | 0.00, 0.00 |
| `languages` | Yes | 0.057, 0.056 | 0.233, 0.259 | 0.00, 0.00 |
| `languages`, nightly | Yes | 0.159, 0.161 | 0.412, 0.408 | 0.00, 0.01 |

**What remains.** The 0.51 is Spanish on a related language's model, for three hours before its split. The neural benchmark was not rerun.
