# A killed `acfl init` blocked its directory

**Found by** the developers (models), beside [the same bug of `cluster up`](killed-cluster-creation.md).

**Symptom.** After a SIGKILL within the first 20 ms of writing, the next `acfl init` failed in 10 of 10 runs. It now fails in none of 10.

**Cause.** The command wrote in place, and refuses existing directories.

**Fix.** The staging directory moved into `provision.CreateCluster`, which both commands call. After a kill that follows the commit, the next call finishes the cluster and reports that it exists.

**Test.** `TestCreationThatWasKilledBeforeItsCommitIsRepeated`, which now copies the directory during `CreateCluster`.

**Cost.** One more sync of the directory.

**`acfl init node`** had the same bug. It now writes to a staging directory, saves the inventory, and commits with one rename. It also replaces an empty node directory.
After a kill that follows the rename, the directory is complete, and the next call reports that it exists.
Tests: `TestAdditionOfNodeThatWasKilledIsRepeated`, `TestAdditionOfNodeThatFailedAfterItsFilesIsRepeated`.
