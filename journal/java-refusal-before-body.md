# Java resent an upload that a proxy refused with a reset (N5.9, K57)

**Found by** the developers; the independent tester `known` (a model) reproduced it with 6 million parameters and a 413.

**Cause.** `HttpURLConnection` reads no reply after a failed write, so the refusal looked like a network failure, in every round.

**Fix.** The attempt after an incomplete write sends `Expect: 100-continue`. The JDK keeps only the status of a refusal at that point, so one that is not final by its status is followed by a plain attempt.

**Cost.** Behind a proxy that ignores the header, that attempt waits for the request timeout.

**Left.** A proxy that answers 100 and then resets, or a platform that ignores the header. Android was not run, and is likely such a platform. Only another HTTP implementation could read those replies,
or the `Retry-After` of a reply to the header, which the independent tester `check-clients` (a model) noted. Expected failures: `EarlyReplyTest`.

**Tests.** `SenderTest.refusalIsReadAfterFailedWrite`, and the conformance scenario `refusal_before_body`.
