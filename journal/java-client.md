# The Java client's transport, and the conformance suite

**Problem.** Android lacks `java.net.http`, and the client may have no dependency. That leaves `HttpURLConnection`, which has no write timeout,
ignores interrupts, hides the send buffer, and pools connections for the whole process.

**Options.** The first two were rejected by reasoning, not built.
- *HTTP on a raw socket* gives full control, but takes over host name checks, proxies and reply parsing from the platform.
- *Pooled connections, with `disconnect` after a failure.* Other idle connections to a TCP balancer can lead to the same failed node.
- *One connection for each request, and a thread that writes while the caller watches its progress* (chosen). The task and the reference are
  stored, so a round needs two connections, with training between them.

**Result.** One run on loopback with TLS, a request timeout of 15 s, and a proxy that read 30 KB/s: each of the three clients uploaded 1.49 MB in one attempt of 50 s.
A check-in and a packed upload succeeded with a heap of 48 MB for 1.4M parameters, and of 256 MB for 8.4M.

**What the conformance suite found.** The Go and Python clients passed their own fault tests, and still differed.

| Client | Fault |
|---|---|
| Both | They dropped the outbox after `not_found` or `method_not_allowed`, which say nothing about the update. |
| Go | It gave up at a load balancer's 400, which Python retried. |
| Python | It accepted the receipt of another sequence number, and ignored a `Retry-After` date. |

Reading the two side by side also showed that Python retried 501 and untrusted certificates until its timeout.

**Can the suite fail?** Ten faults were planted in the Java client, one at a time: no save before sending, no version floor, no `Retry-After`, a proxy for loopback,
renumbering after `sequence_superseded`, dropping after every refusal, ignoring a packed model's base, pooled connections, one deadline for a whole upload, and no failover.
The intended scenario failed for each.

**A wrong guess.** A request's `Connection: close` does not keep the JDK from pooling the connection; the reply's does. Nodes send it.
Against a test server that did not, one attempt failed on a closed connection.

**Interrupts.** The caller's thread read the reply body, and Android's stream clears the interrupt status before it throws, so the retry loop saw a network failure.
Treating `InterruptedIOException` as an interrupt was rejected: timeouts have that type too, and a blocked read would still wait for its timeout. The worker thread now makes every blocking call.
OkHttp 3.13 with Okio 1.16 keeps the status, so it did not reproduce the fault; `SenderTest` and `ClientTest` pass on it. A test stream that clears the status does reproduce it.

**Malformed replies and damaged state.** These were reported for Python. Written as conformance scenarios, they also failed elsewhere.

| Client | Fault |
|---|---|
| Python | It resent a damaged outbox, used a damaged reference, and raised `AttributeError` for a header that is not an object. |
| Go | It resent a damaged outbox, accepted a NaN model and the task `{}`, and read a model of 96 MiB. |
| Java | It accepted a frozen tensor of another shape. |
