# Python could not empty its outbox on a full disk, and raised raw SQLite errors

**Found by** the independent testers (models), as a lead. A flipped bit in byte 18 of the state file, which makes it read-only, raised a raw error too.

**Cause.** `secure_delete` copies the whole update to the journal before it overwrites it, so the deletion needed the update's size in free space. No write converted its errors.

**Fix.** A file of 128 KiB plus 0.2% of the update reserves space while the outbox is full, and is deleted before the outbox is. If the deletion still fails, it is repeated without overwriting. Every failed open or write is an `AcflError` that names the file.

**Cost.** One more file is written for each upload, without a sync. After the fallback the update's bytes stay in free pages until they are reused. Another process can take the reserved space first; the update then stays in the outbox, and is resent as a duplicate.

**Tests.** `test_state_file.py`. On a tmpfs with no free block, outboxes of 300 bytes, 1.4 MB and 20 MB were emptied, and none was before the fix. Later writes there still fail, with an error that names the file.
