# Refusals of net/http had no problem document

**Found by** a review of the docs against the promises A02 and A12 (by a model).

**Symptom.** A malformed request, an unknown `Expect`, oversized headers, `CONNECT`, plain text on the TLS port and an absent dashboard file got plain text or no body.
With a large request body, a TCP reset destroyed most of these replies.

**Cause.** net/http writes them without calling a handler, and closes the connection.

**Fix.** The connection replaces an HTTP/1 reply that precedes the handler with a problem document, and reads the rest of the input before it closes.

**Rejected.** New codes for 417, 431, 501 and 505: clients of 0.3.0 drop their update on an unknown 4xx code. So a timeout within a header line
is `body_timeout`, and the others are `forbidden`. 416 stays plain text, as the OpenAPI file has always said.

**Regressions of the first version**, found by the independent tester `http` (a model), and fixed. A malformed header got `invalid_request`, so a proxy that sent `Host` twice made clients drop their updates.
A connection also read further input after its header timeout, which delayed SIGTERM by 20 s.

**Cost.** These refusals' statuses 400, 417, 431, 501 and 505 became 403, and `OPTIONS *` gets 404.

**Tests.** `TestProtocolRefusalIsAProblemAndArrivesAfterTheBody`, `TestTimeoutWithinHeaderLineIsRetryable` and `TestPlainTextOnTLSPortIsAProblem`, which fail without the fix.

**Still open.** Over HTTP/2, oversized headers (431) and connection-specific ones (400) get net/http's own body: `TestHTTP2ProtocolRefusalIsAProblem`.
It has no hook for them, and replacing the frames would break the connection's HPACK table and flow-control accounting.
