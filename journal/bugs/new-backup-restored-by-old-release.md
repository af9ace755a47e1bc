# Release 0.3.0 restored a new backup, and the next upgrade diverged

**Found by** an independent tester (a model), in the unreleased fix of blocked-upload-applied-later.md.

**Symptom.** 0.3.0 restored a backup in which a client had been unblocked. During the next rolling upgrade the old nodes accepted that client's upload and the new ones fenced it, so a receipt was lost.

**Cause.** The backup had fields of ledger format 4 under the header of version 3, and 0.3.0 kept them as unknown fields.

**Fix.** A backup has the version of the ledger's format, so 0.3.0 refuses it. One that is written before the upgrade has finished keeps version 3. No ledger of format 3 can then hold those fields, so the fence needs no further condition.

**Test.** `TestBackupHasVersionOfLedgerFormat`.
