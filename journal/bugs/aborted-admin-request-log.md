# An aborted admin request was not logged

**Found by** an independent tester (a model). A caller read the first megabyte of a backup, which holds the
client table, and closed the connection. No node logged the request.

**Cause.** A reply that fails after its header ends in `panic(http.ErrAbortHandler)`, which skipped the log statement.
So did a refusal whose body could not be discarded.

**Fix.** The statement is deferred. Its `status` is that of the header that was sent.

**Test.** `TestAbortedBackupIsLogged` fails without the fix. `aborted_backup_is_not_logged.py` passed 3 of 3 runs with it, and its control passed.
