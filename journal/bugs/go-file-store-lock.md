# Two Go clients could overwrite one `FileStore`

**Found by** the independent testers (models), as a lead.

**Cause.** A `Client` read the file once and took no lock. A second one's write dropped the first's pending upload or lowered its version floor, and both used one temporary file.

**Fix.** Each call takes a lock on `PATH.lock` and reads the state again. A lock for the lifetime of a `Client` would break programs that create one for each round, since it has no `Close`.

**Cost.** One lock and one read of the file for each call. Platforms other than Unix and Windows get no lock.

**Tests.** `TestFileStoreAdmitsOneCallAtATime` and `TestSecondClientOfFileStoreKeepsPendingUpload`.
