# Failed proposals of `Publish` rejected unrelated operations

**Found by** a reading of the fix in epoch-errors-repeat-forever.md (a model).

**Cause.** After 10 s, any failure between the edits and the commit counted against the epoch's operations, also a timeout or a change of the members.

**Fix.** A failed proposal counts only if the ledger has refused the command in the membership that it was computed for.

**Test.** `TestOperationIsRejectedOnlyIfLedgerRefusesContentOfPublish`.
