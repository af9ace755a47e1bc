# An earlier unblock cleared a later block in a restored default task

**Found by** an independent tester (a model). Release 0.3.0 does not have the bug.

**Symptom.** A cluster with only named tasks had unblocked a client. Another cluster blocked it later, and its backup became the first one's default task. The client could upload.

**Cause.** `copyBlocks` repeated every unblock that the ledger had applied without a task. A named ledger has only those since its import began, but the default ledger's can be of any age.

**Fix.** In the default ledger, an unblock clears an imported block only if both have a time, and the unblock is not earlier. Only a `CreateTask` of format 4 repeats unblocks.
The finder's suggestion, to skip only an unblock with an earlier time, would have left the bug for every block or unblock of 0.3.0, which has no time.

**Cost.** If either has no time, the block stays in a new default task until a second unblock, even if the first one arrived during the import.

**Test.** `TestRestoreOfDefaultTaskOrdersBlockAndUnblockByTime` fails without the fix. `TestUnblockHoldsForAClientTableThatIsBeingCopied` covers a named ledger.

**Reruns.** The finder's script showed the bug before the fix, and passed twice after it. Its control passed.
