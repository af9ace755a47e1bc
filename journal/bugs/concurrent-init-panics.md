# The slower of two concurrent `acfl init` runs could panic

**Found by** a model; it was on the list of open bugs without a test.

**Cause.** The faster run took the other's staging directory for that of a killed process, and deleted it under an open Pebble store.

**Fix.** Each command that changes a cluster's directory holds an exclusive `flock` on it, and a second one fails with "another process is changing DIRECTORY".
That includes `init node`, `init renew` and the authority's rotation, which could overwrite each other's inventory or keys. The lock ends with its process.

**Cost.** A file system that cannot lock a directory is not protected. An `init` with invalid settings can leave an empty output directory.

**Test.** `TestConcurrentChangeOfDirectoryIsRefused`, which fails without the fix.
