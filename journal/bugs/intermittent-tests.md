# Tests that failed now and then

**Found by** the developers, in full runs on a machine with six runnable processes for each core.

| Test | Cause | Change |
|---|---|---|
| `TestErasureRemovesSignatureAndLossesAfterRandomHistories` | Its random rollback can name a checkpoint that the rollback's own epoch evicts. The rejection is correct | It accepts that rejection, if the checkpoint is really gone. The search of the bytes is unchanged |
| `TestBackgroundCallsShareOneRateOnlyBesideBulkCalls` | From the code: two calls can select one lane at the same moment, and the first then ends in half the time. It failed once, and not in 420 repetitions | The second call starts once the first is blocked, at the same virtual time. The limits are unchanged |
| `TestClients/large_model` | Probably the node's first compression of the reference, which takes about 6 s under the race detector. Seven clients waited over 60 s for it | None: it was seen only under that overload |
| `TestClients/small_model/late_evaluation` | From the code: the proxy added its header only to an upload's first attempt, which the flushes of other cases can fence | It adds the header to every attempt. The assertions are unchanged |
| `TestLostPayloadStallsPublicationUntilDiscarded` | Its set-up emptied one node at a time, so a running node could repair the payload that the test expects to be lost: 4 of 240 runs | It and two tests with the same set-up stop all nodes first: 0 of 480. The assertions are unchanged |
| `TestSecondAbandonedRestoreLeavesNoBlobs` | Its set-up checked the leader's store once a majority had the blob, which need not include the leader: 6 of 47 runs | It waits for the local write: 0 of 60. The assertions are unchanged |
| `TestClusterDiscountsNegatedDeltas` | Unknown: it failed once, and its message was not kept. 90 further runs passed, as did 57 with epochs of 5 to 300 ms. The largest ratio in 45 of those was a sixth of the limit | None |

With about twelve runnable threads for each core, three more tests failed once. None was changed. `TestLargeModelTransfers` counted the bytes of uploads that were resent after a replication timeout.
`TestClients` got `unavailable` from a node that was over 1 s behind, and timed out in a wait. `TestVerifyChecksNodeProcessesUnderFaults` ended before its first fault.

## Later causes

| Test | Cause | Change |
|---|---|---|
| `TestVerifyChecksNodeProcessesUnderFaults` | A bug of `acfl verify`: the start of the other tasks counted against the duration, so a slow run passed without any fault | It always injects one. `TestLateInjectorStillInjectsOneFault` fails without that |
| `TestLargeModelTransfers` | The test was wrong: it added up the attempts of an upload, although a client must resend after a node's timeout | It omits the attempts that a node has failed. The limit is unchanged |
| `TestClusterDiscountsNegatedDeltas` | Most likely the test: timed epochs split its 200 updates into more releases on a slow machine, and each release adapts the step. With 4 epochs the ratio is 1.45e-4 to 1.48e-4 (7 runs). With about 70, the honest step is up to five times smaller, and the ratio spread from 0.3e-4 to 9.8e-4 in about 100 runs, against a limit of 10e-4. No run exceeded it | Only its flushes end an epoch. The limit is the same |
| `TestRandomHistoriesKeepEveryGuarantee`, seeds 20 and 129 of 200 | Deterministic. A child's centroid is covered only by the faulty group's entry, so the child starts from a model with a loss of 2.5 million, and its descent is not monotone. Without loss reports nothing shows that this model is faulty, and the child's clients were offered it before the split too | [Such a child now starts from the initial model](child-starts-from-faulty-model.md) |
| The same, seed 57 | Deterministic. A group of three clients follows the prediction on its noisy evidence, and its loss rises by 0.021, against a limit of 0.02 | [The cause was the row limit](tiny-group-follows-against-its-updates.md), and is fixed |
| The same, seed 20 with [the weights of format 5](upgrade-mixes-two-weights.md) | Deterministic. It passes with those of format 6, which the default seeds have. That child's values are about 18,000, and float32 absorbs its whole step in the trained rows. Only the marks move, by 8e-5, and one client has 0.52 of that change | That history no longer has the diverged child. [The loss of precision remains](child-starts-from-faulty-model.md#a-diverged-models-release) |
| `TestScheduleWithLostMembers`, 3 of about 170 seeds | No promise was broken: in its 90 s, `releases` or `redirects` had no observation | It runs for the 180 s of the other schedules |
| `TestPrivateScheduleWithReplacements`, seed 3006 | From its steps: a restored sum is released with 3.4 or more times the noise, by design, so its marks rise by 0.04 to 0.45 deviations instead of about 2.4. `noisy_marks` pools both kinds, and failed once with a mean of 0.49 against 0.57. Seed 1 passed 38 of 38 runs, at 3.7 times the limit or more | The check was wrong. It now judges the rise by the marks that no restore has carried, if there are 30, and otherwise by all as before; the first version then checked nothing, which a reviewer (a model) showed. That also finds a missing release which restored marks used to hide (`TestRestoredSumNeitherDilutesNorHidesTheRiseOfOtherMarks`) |
| `TestScheduleWithLostMembers`, seed 4011, in 4 of 7 runs | The operator merged two unrelated communities. The smaller one was then nearer to a third group than to the mixed centroid, and joined it until the reviewer split it off. `communities` reported that the third community had lost its group | The check was wrong: that community kept its group, and a client goes to its nearest one by design. It now excuses only a community that the operator has merged, and only if no group was folded into the one that it joins (`TestDilutedGroupIsKeptOnlyIfTheOperatorHasDisplacedTheOtherCommunity`) |
