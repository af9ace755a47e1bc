# A CPU-saturated node closed valid clients' new HTTP/2 connections

**Found by** an independent tester (a model), in the fix of [the unread replies of net/http](unread-replies-of-http-library.md).

**Symptom.** With `GOMAXPROCS=1` and 2,500 rounds a second, 2 to 4% of the requests on new HTTP/2 connections ended in EOF or a reset.

**Cause.** A connection counted as stalled after 200 ms with an open stream and no authentication, also if its handler only waited for a processor. Beyond 8, the oldest was closed.

**Fix.** It now counts only once its caller can block the output: it has set an initial stream window below 2 KiB, or the node has begun to write 2 KiB to it.
Less output fits into every window and into the socket's send buffer, so the reply ends without the caller. The condition is polled every 200 ms, because a caller can shrink its window later.

**Rejected.** Counting only while a socket write blocks misses a window of 0, under which net/http attempts no write.

**Tests.** `TestDelayedAuthenticationClosesNoHTTP2Connection` fails without the fix. `TestConnectionsThatCanBlockOutputAfterStallDelayAreBounded` covers both conditions.
In one run each of the finder's script on real processes, 412 of 10,250 such requests were closed before, and 0 of 7,879 after.

**Cost.** An atomic addition for each write.

**Limit.** A connection that has received 2 KiB without authenticating, such as several shed check-ins, is still judged by time alone.
The node sheds before it verifies a token, so it cannot tell that caller from one without a token, which must stay bounded. `TestRepeatedlyShedHTTP2ConnectionsGetEveryRefusal` is an expected failure; with 2 requests on each connection, every refusal arrives.
