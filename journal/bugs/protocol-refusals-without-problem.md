# Refusals of net/http had no problem document

**Found by** a review of the docs against the promises (by a model).

**Symptom.** A malformed request, an unknown `Expect`, oversized headers, `CONNECT`, plain text on the TLS port and an absent dashboard file got plain text or no body.
With a large request body, a TCP reset destroyed most of these replies.

**Cause.** net/http writes them without calling a handler, and closes the connection.

**Fix.** The connection replaces an HTTP/1 reply that precedes the handler with a problem document, and reads the rest of the input before it closes.

**Rejected.** New codes for 417, 431, 501 and 505: clients of 0.3.0 drop their update on an unknown 4xx code. So a timeout within a header line
is `body_timeout`, and the others are `forbidden`. 416 stays plain text, as the OpenAPI file has always said.

**Regressions of the first version**, found by an independent tester (a model), and fixed. A malformed header got `invalid_request`, so a proxy that sent `Host` twice made clients drop their updates.
A connection also read further input after its header timeout, which delayed SIGTERM by 20 s.

**Cost.** These refusals' statuses 400, 417, 431, 501 and 505 became 403, and `OPTIONS *` gets 404.

**Tests.** `TestProtocolRefusalIsAProblemAndArrivesAfterTheBody`, `TestTimeoutWithinHeaderLineIsRetryable` and `TestPlainTextOnTLSPortIsAProblem`, which fail without the fix.

**Still open.** Over HTTP/2, oversized headers (431) and connection-specific ones (400) get net/http's own body: `TestHTTP2ProtocolRefusalIsAProblem`.
In Go 1.26.8, `processHeaders` replaces the server's handler for them, and no field of `HTTP2Config` prevents that.

**Attempt for HTTP/2, not kept.** The connection parsed its outgoing frames, and rewrote these replies. `MaxEncoderHeaderTableSize: 1` disabled HPACK's dynamic table, so that a header block could be replaced.
The body kept its length, so that flow control stayed correct. That passed the test, but did not fix the bug:

| Request | Now | With the attempt |
|---|---|---|
| `te: x`, `upgrade: x` | 400, plain text | 403 without `title` and `detail`, which do not fit in 53 or 48 bytes |
| 2 fields of 9,000 bytes | 431, HTML | The same, in 63 bytes |
| 1 field of 20,000 bytes, such as an oversized token | `GOAWAY` with `COMPRESSION_ERROR` | Unchanged |
| 4 fields of 9,000 bytes | `GOAWAY` with `PROTOCOL_ERROR` | Unchanged |
| An uppercase field name | `RST_STREAM` | Unchanged |
| A repeated request that reaches the handler | Reply headers of 6 bytes | 90 bytes |

So the refusals no longer named their cause, every reply was parsed and had longer headers, and `readMetaFrame` still rejected three cases before any reply exists.
A complete fix needs a fork of the library, or a second HPACK decoder and encoder for all input. RFC 9113 permits the present behavior: a malformed request is a stream error, and a response to it is optional (section 8.1.1).
