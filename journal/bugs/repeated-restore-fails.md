# A repeated `restore --all-tasks` failed for the tasks that it had restored

**Found by** the independent tester `console` (a model). After an interruption no run could exit with 0, and the error suggested `--replace`.

**Cause.** Every existing task was a conflict.

**Fix.** A conflict counts as success if the live task has the backup's series, and its last restore has the backup's version. The command prints that earlier event.

**Test.** `TestRepeatedRestoreOfAllTasksContinuesTheEarlierOne`.
