# A read that overlapped a task's deletion saw an empty store

**Found by** an independent tester (a model), in a recorded history of 12 nodes.

**Symptom.** A check-in got a ticket with `Acfl-Last-Sequence: 0`, and an event list was empty, in about one of four deletions under load.

**Cause.** A request takes its view first and reads the store later, when the deletion may have removed the task's keys.

**Fix.** For a named task, a snapshot and an absent key both require the task's control record. The request then ends with `task_not_found`.

**Cost.** One snapshot for each read of an unknown client in a named task.

**Test.** `TestStoreOfDeletedTaskGivesNoEmptyAnswer`. The finder's script passed with 110 deletions.

## A restore revives a block that was lifted

The same tester blocked a client, took a backup, unblocked it and restored the backup: the restored task refused the client. That is the state of the
backup, and a second unblock ends it. The default task cannot tell an unblocked client from one that it never blocked, so trusting it would lift the
blocks of a backup from another cluster. docs/security.md now names unblocks among the commands to repeat.
