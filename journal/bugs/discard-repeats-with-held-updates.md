# A task stalled again after each discard

**Found** by the independent tester `procedures` (a model), on processes. The tester `review` (a model) had noticed that only the journal said so.

**Symptom.** With held updates whose payloads were lost, `epoch discard` succeeded, and the task stalled again 30 s later, once for each batch of held groups.

**Cause.** A discard allows one epoch to drop its lost updates, and an epoch steps only a few large groups.

**Fix.** After its own epoch, the request flushes the held updates, and submits a discard for each epoch of that flush.
Every loss is still confirmed by all voters, and an epoch that has lost nothing rejects its discard. The CLI prints the later events.

**Rejected.** A standing permission in the ledger. It would outlast the command, and could drop updates that a later fault loses.

**Cost.** The command lasts for a flush, and operations on groups wait meanwhile.

**Test.** `TestOneDiscardCoversHeldUpdatesOfSeveralEpochs`. Without the fix, the discard dropped 3 of 15 lost updates.
