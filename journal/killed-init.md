# A killed `acfl init` blocked its directory

**Found by** the developers (models), beside [the same bug of `cluster up`](killed-cluster-creation.md).

**Symptom.** After a SIGKILL within the first 20 ms of writing, the next `acfl init` failed in 10 of 10 runs. It now fails in none of 10.

**Cause.** The command wrote in place, and refuses existing directories.

**Fix.** The staging directory moved into `provision.CreateCluster`, which both commands call. After a kill that follows the commit, the next call finishes the cluster and reports that it exists.

**Test.** `TestCreationThatWasKilledBeforeItsCommitIsRepeated`, which now copies the directory during `CreateCluster`.

**Cost.** One more sync of the directory.

**Open.** A killed `acfl init node` leaves its node's directory, which the next call names and refuses. Expected failure: `TestAdditionOfNodeThatWasKilledIsRepeated`.
