# A task with an audit started with more groups than its disks carry

**Found** by the independent tester `storage` (a model), by reading, and then shown in process.

**Cause.** The creation planned the disks before it added the working models.

**Fix.** It plans the state that it stores.

**Test.** `TestNewTaskWithAuditStartsWithTheSeedsThatFit`, which failed without the fix.
