# A failed write of a cache failed the call, and a new process ignored its deferral

**Found by** the independent tester `clients` (a model): R4.10.

**Symptom.** On a full disk the check-in failed in Java, and with packed models in Go and C. The first download of a reference failed in all four. A new Go, C or Python process requested the task during a stored deferral, and failed if the cluster was unavailable.

**Cause.** Go and Python returned the error of a cache file, and Java downloaded only into files. The task was downloaded before the state was read.

**Fix.** No write of a cache returns an error; Java's `CacheWriter` continues on the heap. Python and Java store no deployed model while the files that its offline load needs are missing. A deferral stores the task with its URLs, and a new process uses it until the deferral ends. `task_mismatch` deletes it, and so does a failure to use it.

**Rejected.** Always starting from a stored task, as Java does: a new `Connect` or `Cluster` is the documented way to get a replaced task, and its `client_config`.

**Cost.** One more small write for each deferral with `Retry-After`. On a full disk Java needs the heap for a download, and each process downloads again what it could not store. Go no longer reports an unwritable `CacheDirectory`.

**Tests.** The conformance scenarios `packed_model/full_disk`, `full_disk_new_task`, `capacity` and `pacing/replaced_task`.
