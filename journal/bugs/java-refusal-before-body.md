# Java resent an upload that a proxy refused with a reset (K57)

**Found by** the developers; an independent tester (a model) reproduced it with 6 million parameters and a 413.

**Cause.** `HttpURLConnection` reads no reply after a failed write, so the refusal looked like a network failure, in every round.

**Fix.** The attempt after an incomplete write sends `Expect: 100-continue`. The JDK keeps only the status of a refusal at that point, so one that is not final by its status is followed by a plain attempt.

That attempt writes its body in one call: the JDK reports a failed write only at the next, so it also reads a refusal that follows status 100.
It reads the `Retry-After` of a reply to the header, whose loss an independent tester (a model) noted, after `setDoInput(false)`, which prevents a second request.

**Failed attempt.** Writing the remaining chunks after a failure: the JDK does not count them, and refuses to read the reply.

**Cost.** Behind a proxy that ignores the header, that attempt waits for the request timeout. A stall within its body is detected only after the timeout plus the body's time at 8 KiB/s.
An independent tester (a model) measured 105 s instead of 45 s for 732 KB. A lower bound would abort a slow link's upload that is making progress, so none was tried.
The single write has since [moved to the third attempt](java-stall-after-reset.md).

**Left.** A platform that ignores the header. Android was not run, and is likely such a platform.

**Tests.** `SenderTest.refusalIsReadAfterFailedWrite`, `EarlyReplyTest`, and the conformance scenario `refusal_before_body`.
