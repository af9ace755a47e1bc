# Concurrent flushes starve a follower's backup and stall the task time (open)

**Found by** an independent tester (a model), on three processes with a round trip of 40 ms.

**Symptom.** With four loops of `POST /v1/flush` on the leader, a follower's backup sent nothing in 60 s. With three loops it took up to 28.5 s, and with one 1.2 s.
In some runs the task time advanced by only 12 of 40 s, or 4.5 of 40 s in a private task. Every receipt was applied exactly once.
The code before [the seal request](operations-starve-follower-backup.md) has the bug too; 0.3.0 was not run.

**Cause.** With several loops, a flush waits at each publication, and `PublishOpenEpoch` seals the next epoch at once. Only the leader's own `sealEpoch` observes a requested seal.
A backup needs a seal of its own, and its follower learns of the publication later. The leader's own seal, which alone counts the task time, follows a short pause and usually loses too.
The next one that wins counts the missed time, unless the leader has changed. The backup's timeout of 4 minutes does not apply, since epochs are published.

**Workaround.** Run one loop of flushes at a time.

**What a fix needs.** A flush must leave the seal to the leader's driver, on whichever node it runs. It would ask the driver for an early seal, which counts the elapsed time and observes `waitForRequestedSeal`,
and would seal by itself only if the leader runs 0.3.0. Rejoining nodes flush too, so the added latency needs the fault tests.

**Attempted, not merged.** With the `sealDelay` of [an erasure](erasure-batches.md), 2.5 s, both tests' assertions hold. But each flush then waits for up to an epoch interval, and nothing else was tested with it.

**Tests.** `TestFollowerFinishesBackupUnderConcurrentFlushes` and `TestTaskTimeAdvancesUnderConcurrentFlushes` are expected failures.
