# A killed `cluster up` blocked its directory

**Found by** an independent tester (a model), as a lead.

**Symptom.** After a SIGKILL within the first 80 ms of writing, the next `cluster up` failed in 10 of 10 runs. It now fails in none of 10.

**Cause.** The inventory is written last, and a creation refuses existing directories.

**Fix.** The cluster is written to a staging directory, committed by a rename, and moved into place. The next start repeats or finishes that. No directory of the user is deleted. [`acfl init`](killed-init.md) now does the same.

**Test.** `TestCreationThatWasKilledBeforeItsCommitIsRepeated` and `TestCreationThatWasKilledAfterItsCommitIsFinished`, which use the new steps; the failure was shown on processes.

**Cost.** None.
