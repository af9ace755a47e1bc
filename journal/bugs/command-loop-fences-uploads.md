# A loop of flushes or operations failed large uploads

**Found by** an independent tester (a model) for erasures; flushes and operations had the same cause.

**Cause.** Each command seals an epoch at once, and an empty epoch is published in milliseconds. An upload that outlasts the epoch after its stamp is fenced.

**Fix.** A seal on request waits until the epoch has been open for a second for each 4 MiB of model, up to half of a request's timeout. Latency slows an epoch as much as an upload, so only the size needs an allowance.

**Rejected.** A retry with a later stamp would keep its payload beyond the two epochs that an erasure and a rejoining node wait for.

**Cost.** Consecutive flushes, operations and backups are up to 2.5 s apart: 48 ms at 50,000 parameters and 1.3 s at 1.4 million. A rejoining node needs two or three such flushes.

**Test.** `TestLoopOfOperatorCommandsFencesNoLargeUpload`: without the fix, the upload failed under each of its three loops.

**A regression.** The wait began again for each new epoch, so with an interval below that duration, as by default above 2.1 million parameters, a backup never
sealed one (an independent tester, a model). A caller now waits once (`TestLargeTaskIsBackedUpUnderShortInterval`).
A rejected seal still began a new wait, so with an interval barely above that duration the leader's seal came first every time (an independent tester, a model).
Only the first attempt now waits (`TestBackupFinishesIfIntervalBarelyExceedsMinEpochDuration`). The tester's backups take 1.3 to 2.2 s, and took 84 s or more.
