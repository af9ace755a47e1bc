# A flush without a body was cancelled after 30 s

**Found** by the independent tester `recorder` (a model), on processes of 0.4.0.

**Symptom.** `POST /v1/flush` without a body, over HTTP/1.1, failed after `limits.transfer_timeout`, although epochs were published.

**Cause.** The handler set a read deadline for the body. At the end of a body net/http clears it, and starts a read that notices a closed
connection. Without a body that read has started before the handler, so the deadline ended it, which cancels the request.

**Fix.** An empty body is not read, and gets no deadline. Uploads of a remaining length of 0 take the same path.

**Test.** `TestTransferTimeoutDoesNotEndRequestWithoutBody`, which failed without the fix.
