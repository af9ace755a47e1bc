# Python and Java retried a proxy's 407 to CONNECT until the timeout

**Found by** an independent tester (a model).

**Cause.** httpx and `HttpURLConnection` report that reply as a network failure, with its status only in the message.

**Fix.** Both read the status from the message, and apply the rules for a proxy, as Go does. The patterns for Android's two messages are untested.

**Test.** The conformance scenario `refused_tunnel`.
