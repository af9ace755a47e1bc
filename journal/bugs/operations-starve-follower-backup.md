# A stream of operations starved a follower's backup

**Found by** an independent tester (a model), from the code.

**Symptom.** In a simulated cluster with a link delay of 10 ms and an operation every 13 ms, a follower's backup did not finish in 19 s.
On real processes over loopback, 1 to 16 loops of operations did not show it: each backup took under 0.2 s.

**Cause.** A backup needs a seal of its own. With an operation pending, the leader sealed directly after a publication, before any follower had applied that.

**Fix.** Every eighth epoch stays open for the duration of the last attempt, which includes several round trips, unless the interval ends or another node seals it first.

**Test.** `TestBackupFinishesUnderLoopOfOperations` fails without the fix.

**Cost.** Consecutive operations take up to an eighth longer.

## A follower that lags by more than the pause

**Symptom.** On five processes with four loops of operations, a follower with a round trip of 0.76 s, which the epochs excluded, sent no byte of two backups in 25 s each.

**Fix.** A node whose seal is rejected calls `epoch.v1.RequestSeal`. The leader then keeps an epoch open for up to 3 s after the last publication. A leader of 0.3.0 refuses the call, which changes nothing.

That alone failed: 3 of 12 backups sent nothing in 25 s, because later versions made their blobs garbage before the lease arrived. So the leader keeps the next epoch open too, and a backup also calls it after a refused lease.
With both pauses, four backups of an excluded follower each began after 4.2 s. In another run, at a round trip of 0.8 s, which is the limit of reachability, three got an immediate 503 whose cause was not recorded, and the fourth began after 4.9 s.

The leader grants one request between two seals of its own, since only those count the task time. A backup that still gets no epoch fails after 4 minutes (lost-blob-blocks-backup.md).

**Cost.** After a backup or a `flush --advance` has lost a seal, two epochs can each stay open for 3 s, and operations wait for them.

**What remains.** [Concurrent flushes](concurrent-flushes-starve-backup.md) ignore both pauses.

**Tests.** `TestFollowersFinishBackupsIfRoundTripExceedsPauseBetweenEpochs` and `TestBackupFinishesIfItsLeaseOutlastsSeveralEpochs`.
