# The Go client lost a proxy's early refusal

**Found by** the developers, since the conformance case `refusal_before_body` took 38 s under the race detector. Alone, it then failed 6 of 6 runs.

**Symptom.** A proxy answered a large upload with 413 and closed. The client retried until its timeout, and kept the update in its outbox.

**Cause.** net/http returns whichever comes first, the failed write or the reply.

**Fix.** The library's connections report a reset only from their reads. An application's own `HTTPClient` has the race unless it uses `NewTransport`. The cost is that the rest of the body is still encrypted.

**Test.** `TestResetFailsNoWriteBeforeTheReplyIsRead` fails without the fix.
