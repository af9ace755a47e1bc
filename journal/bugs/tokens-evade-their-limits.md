# A client evaded its rate limit, and a backup token could block an admin

**Found by** the independent tester `access` (a model): R2.6, and a lead.

| Symptom | Cause | Fix |
|---|---|---|
| 20,000 requests for a client's tasks passed in 11 s, and pinned 334 MB | The limiter's key had the base path's task name, which that route never looks up | That route has one fixed key. Every other key has the name of an existing task |
| Stalled bodies of `POST /v1/backup` made the node refuse every admin request with a body | Both roles shared one memory budget | The routes of a backup token have their own limit of 8 bodies, which also bounds the connections that they pin |

**Cost.** None. A backup token can still occupy a task's two backups.

**Tests.** `TestTaskListHasOneRateLimitUnderEveryBasePath`, `TestStalledBackupRequestsDoNotBlockAnAdmin`.
