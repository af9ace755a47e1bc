# Go and Java could not empty their outbox on a full disk

**Found by** an independent tester (a model), after [Python's fix](python-state-file-errors.md).

**Symptom.** On a disk with no free block an acknowledged update stayed in the outbox, and with it the space that would have ended the condition. Nothing was lost or repeated.

**Cause.** The empty outbox is written to a temporary file before it replaces the full one.

**Fix.** A file of 16 KiB reserves space while an update is pending, and is deleted before that write.

**Cost.** One more file is written for each upload, without a sync. Another process can take the freed space first.

**Tests.** `TestFileStoreFreesDiskSpaceBeforeItEmptiesOutbox` and `OutboxTest` check the order of the steps. On a tmpfs with no free block, both libraries emptied an outbox of 100 KB, and neither did in 0.3.0.
The conformance scenario of damaged state files now leaves out the reserves of all three libraries, which would take most of its bit flips.
