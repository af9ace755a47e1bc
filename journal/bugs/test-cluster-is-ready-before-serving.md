# Tests expected `serving` from a node that was only ready (R8.1)

**Found by** a run of `.ci/run` on the released commit: `TestSecondProcessReportsDataDirectoryInUse` got `Node 1 (repairing)`.

**Cause.** The fixture waited for `/readyz`. By design a node answers clients before it has checked its payloads and blobs, and is `repairing` until then.

**Fix.** The fixture of `cmd/acfl` waits until every node is `serving`, as does the test of the rolling restart before its last assertion. No assertion changed.

**Test.** A build whose repair sleeps for 3 s made the race certain. With it three tests of `cmd/acfl` failed before the fix (that one, `TestTaskAndSettingsCommands` and `TestRollingRestartLosesNothing`), and none after it.
