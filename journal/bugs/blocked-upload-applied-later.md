# An upload could be applied after its `client_blocked` refusal

**Found by** an independent tester (a model), as a lead from reading. It was shown on the ledger alone, not on processes.

**Symptom.** The log can hold an `Accept` twice after a leader change. If a block precedes the first copy and an unblock the second, the client gets a final 403, and the update is applied.

**Cause.** A block was the only final verdict that could be undone without fencing the attempt.

**Fix.** From format 4 a client's record counts its unblocks, and an `Accept` carries the count that its ingress read. Another count fences it, and the ingress validates the upload again.

**Test.** `TestSecondCopyOfBlockedAcceptIsFencedAfterUnblock`.
