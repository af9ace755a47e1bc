# A restore refunded the windows of `flush --advance` (K44)

**Found by** the developers, by reading, and then shown in a test.

**Symptom.** A private task was advanced to window 6 and deleted. The restore of its earlier backup continued in window 1, so clients could spend windows 2 to 6 again, and `spent_epsilon` omitted them.

**Cause.** A restore skips only the wall time since its backup.

**Fix.** From format 4 the task list records the last window of the 256 most recently deleted private tasks, by name and definition. A restore skips at least to it.

**Test.** `TestPrivateRestoreKeepsWindowsThatDeletedTaskAdvanced`.

**Cost.** One record of about 100 bytes for each such task.

## The other parts of K44

| Part | Result |
|---|---|
| A restore into another cluster | No fix is possible: it has only the backup and its clock |
| Viewers see exact counts | No bug. The guarantee is against clients, and the manual excludes operator endpoints. Noise in these counts would need a budget of its own, and would void the audit of acknowledged updates |
| Latency of the model cache | [Partly fixed](private-model-cache.md) |
