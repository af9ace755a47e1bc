# The rolling upgrade could not be followed with a stalled task

**Found by** an independent tester (a model). With a task that 0.3.0 had stalled, the backup did not finish, and `acfl cluster status` failed until the last node was upgraded.

**Cause.** Both need an epoch of that task, which only the end of the upgrade brings. Without those two steps, the upgrade ended the stall in 3 of 3 runs.

**Fix.** The manual gives the condition to wait for in that case. The status still fails, because the stall is real. There is no test, since only the manual changed.
