# A refused upload was applied in the restored task

**Found by** an independent tester (a model). A follower was paused with uploads in progress, while the operator backed up their task, deleted it and restored it. 9 to 20 of 192 uploads got `unavailable`, although the restored task held them. 0.3.0 does the same.

**Cause.** `Node.serveRequest` replaced every error of a deleted task by a refusal, also one whose outcome was unknown.

**Fix.** Such an error stays unknown, unless the name has no task. That covers every route of a named task. The tester's script now shows 0 of 192, as does its control.

**Open.** If the restore follows the reply, the request has ended with `task_not_found`, and the backup can hold it. The manual promises that code for the requests of a deleted task, so `outcome_unknown` would break another promise. A resend is deduplicated.

**Cost.** None on a request that succeeds.

**Tests.** `TestUploadOfRestoredTaskIsNotRefused` failed before. `TestUploadThatEndsWithDeletionIsNotInLaterRestore` is the expected failure.
