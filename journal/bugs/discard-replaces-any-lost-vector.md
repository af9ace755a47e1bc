# A discard knew only some kinds of blob

**Found by** an independent tester, and then an enumeration of the vectors by a developer (a model).

**Symptom.** After the loss of any vector but a buffer's or a live centroid, the discard was rejected. The task stalled, a group stopped releasing, or every backup failed. With a lost buffer, the discard also dropped the stalled epoch's intact updates.

**Cause.** Each kind of blob had its own case, and a buffer was removed only one epoch after the discard.

**Fix.** While a discard is pending, each owner reads all of `Group.ListStoredVectors`. The engine deletes the lost ones, drops the state that refers to an absent vector, and restores the three mandatory models. So a new optional vector needs no case of its own.
If every voter answers, a lost buffer is removed in the same epoch, whose updates enter the new one. Five tests expected that epoch's update to be dropped or the removal to come later, and now expect the stricter result. `TestDiscardEndsStallOfLostBuffer` keeps its assertions, with a stopped voter.

**Tests.** `TestOneDiscardRecoversFromLossOfAnyVector` on a cluster, and the engine's `lostvectors_test.go` for combinations, pins, running statistics and a former parent model.

**Cost.** A discard reads about as much as a backup. The epoch's messages have two more fields.

**Open.** While a voter is down, a lost buffer stays, and the stalled epoch's updates of its group are dropped (`TestDiscardKeepsStalledUpdateOfLostBufferWhileVoterIsDown`). Keeping both needs a second buffer that folds, rollbacks, erasures and private windows would all have to handle. It was not tried.
From reading the code: a group that copies another's lost served model for a comparison or a pin, before that is replaced, can need another discard.

**Mutants.** An independent tester (a model) found three mutants that passed the tests. Each now fails one:
serving the working model in place of a lost served model (`TestPrivateGroupNeverServesWorkingModelAfterLossOfModels`),
replacing models while a voter is absent (`TestLostModelsAreKeptUntilEveryVoterIsReachable`), and skipping the confirmation (`TestVectorIsNotLostWithoutConfirmation`).
