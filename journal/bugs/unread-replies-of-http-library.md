# Unread replies that net/http writes itself exhausted memory

**Found by** an independent tester (a model), in the fix of [the unread replies](unread-anonymous-replies.md).

**Symptom.** HTTP/2 requests with the header `te: x`, under a flow-control window of 0, took a node to 2.4 GB.

**Cause.** net/http answers them with 400, and long headers with 431, without calling a handler, so the bound on replies never saw them.

**Fix.** A connection that has not authenticated, and has had open HTTP/2 streams for 200 ms, is stalled. Beyond 8, the oldest is closed.

**Rejected.** A bound on all such connections without the delay would close honest ones in a burst.

**Cost.** A timer for a connection's first request, and an uncontended mutex for each request.

**Test.** `TestUnreadRepliesOfHTTPLibraryAreBounded`, which fails without the fix.

## Memory that net/http holds before any handler runs

**Symptom.** A second test by the tester showed 360 KB for unfinished HTTP/1.1 headers of 2,600 fields, 665 KB for unread
PING acknowledgments, and peaks of 3.4 to 4.6 GB from 500 to 1,000 HTTP/2 connections within the 200 ms.

**Fix.** The node ends TLS below net/http, and estimates from the plain text what net/http will hold. Until a connection authenticates, its input passes only once
that memory is reserved: 32 KiB of its own, which cover an ordinary request, and the rest from a shared 64 MiB. A waiting connection evicts the holders that are
0.5 s old, or have 8 MiB. TLS buffers at most 20 KiB without application data.

Peak resident memory of one node with TLS and `GOMAXPROCS=4`, in MB, from one run each:

| Input | Connections | Before | After |
|---|---|---|---|
| 2,600 unfinished fields | 4,000 | 1,306 | 58 |
| 250 streams at once | 1,000 | 6,004 | 274 |
| The same with `te: x` | 1,000 | 6,471 | 192 |
| The same with resets | 1,000 | 7,332 | 349 |
| 9,000 PINGs | 1,000 | 571 | 333 |

During the bursts, 3,000 connections that paused within their headers all authenticated.

**Failed attempts.** Without eviction, four stalled connections blocked each further burst for 10 s. Counting the frame queue's length, not its capacity, left 742 MB for the PINGs.

**Cost.** Before authentication, a mutex for each read and write. net/http no longer checks HTTP/2's list of TLS 1.2 cipher suites.
The total still grows with the connections, up to `limits.max_connections`: 9,500 took 0.5 GB when idle, and at most 1.6 GB.

**Tests.** `TestUnfinishedRequestWithThousandsOfFieldsIsRefused`, `TestInputBeforeAuthenticationIsBounded`, `TestOversizedTLSHandshakeIsRefused`,
`TestFullAnonymousBudgetDelaysNoOrdinaryRequest` and `TestClosedConnectionsReturnAnonymousBudget`.
