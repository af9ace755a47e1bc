# Go applied an update twice if two tasks shared a FileStore

**Found by** an independent tester (a model).

**Symptom.** An application lost a receipt. A process of another task ran a round with the same file, and the first process then resent its update. The cluster applied that body as sequences 1 and 2.

**Cause.** `LastSequence` is both the counter and the number of the pending upload. `loadState` raised it to the value of the other task's state, although the upload was still in memory.

**Fix.** Another task's state does not change the counter while an upload is pending. Dropping the upload instead would lose one that never arrived. The tester's script now gives one applied update, as its control does.
Python and Java lock their state for the lifetime of a client, and store the sequence with the update.

**Cost.** None.

**Test.** The conformance scenario `shared_state`, for all three libraries.
