# A backup keeps the sequence number of an erased client's omitted update

**Found by** the review of [changed tests](../changed-checks-after-0.4.0.md), by a model that had not written them. It is shown in the ledger's tests, and not on processes.

**Symptom.** A client uploads while a backup waits for its flush, and is erased while that update is held. The backup omits the update, but keeps the client's sequence number and body digest.
So the restored task answers a resend as a duplicate, and never applies it. Release 0.4.0 accepts the resend of every omitted update.

**Cause.** Since the [step limit](seal-exceeds-step-limit.md), an erasure no longer forces its client's held updates into the next epoch. `ScanBackup` finds the record to revert by its receipt's index, which the erasure has cleared.
The property test of backups had found this, and its model was changed to expect it.

**Fix.** While a backup is pending, an update stores its sequence number beside `previous_client`, and `ScanBackup` reverts an erased record by client and sequence number. It returns only the fields that an erasure keeps.
The body digest cannot stand in for the number: two updates can have one body, and reverting the wrong one would apply it twice. The cost is a few bytes for each update during a backup's flush.

**Tests.** `TestBackupOmitsSequenceOfOmittedUpdateOfErasedClient`, and `TestBackupHasTheClientRecordsOfExactlyItsUpdates` without its exception. Both fail without the fix.
