# Commands waited forever for a paused node

**Found by** an independent tester (a model).

**Cause.** A request that is sent once, such as a backup, a restore or an operation, had no watchdog. TCP keep-alives are answered for a paused process.

**Fix.** While such a request transfers nothing, the Go library probes `/healthz`. It fails after a minute without progress or an answer, or after 15 minutes
without progress, since a load balancer can pass the probes to other nodes. Time in the caller's reader or writer does not count. No other cost.

**Tests.** `TestBackupFromSilentNodeEnds` failed before the fix. `TestCallerThatPausesIsNoSilentNode` covers the other direction.
