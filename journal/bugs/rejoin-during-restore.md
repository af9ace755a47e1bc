# Nodes that rejoined during a restore voted without its blobs

Found by an independent tester (a model). During one slow restore, four of five disks were replaced, two at a time. The restore returned
200, and every read failed with `blob not found`.

## Cause

A rejoining node fetches only the blobs of tasks that exist. The restore's last command was fenced by the set of voting nodes, which a rejoin does not
change. The creation of a task had the same, shorter window.

## Fix

The last command of both carries the index of the membership from before the first blob was written, and has no effect in another. A join changes that
index, so either the command is rejected or the joining node sees the task. A creation then repeats by itself. A restore returns 409 and must be run
again, even after one rejoin that it would have survived.

## Tests

Failing without the fix: `TestRestoreIsRejectedIfNodeRejoinsMeanwhile`.
