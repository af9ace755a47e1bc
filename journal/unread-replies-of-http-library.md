# Unread replies that net/http writes itself exhausted memory

**Found by** the independent tester `check-edge` (a model), in the fix of [the unread replies](unread-anonymous-replies.md).

**Symptom.** HTTP/2 requests with the header `te: x`, under a flow-control window of 0, took a node to 2.4 GB.

**Cause.** net/http answers them with 400, and long headers with 431, without calling a handler, so the bound on replies never saw them.

**Fix.** A connection that has not authenticated, and has had open HTTP/2 streams for 200 ms, is stalled. Beyond 8, the oldest is closed.

**Rejected.** A bound on all such connections without the delay would close honest ones in a burst.

**Cost.** A timer for a connection's first request, and an uncontended mutex for each request.

**Test.** `TestUnreadRepliesOfHTTPLibraryAreBounded`, which fails without the fix.

## Still open

A second test by `check-edge` showed what net/http holds before any handler runs: 360 KB for unfinished HTTP/1.1 headers of 2,600 fields, 665 KB for unread
PING acknowledgments, and peaks of 3.4 to 4.6 GB from 500 to 1,000 HTTP/2 connections within the 200 ms (`TestUnfinishedRequestWithThousandsOfFieldsIsRefused`
shows the first). The supplied nginx serves no HTTP/2, and refuses that many fields. Left to try: a bound on the bytes read before authentication, and
a semaphore for the HTTP/2 connections that are active before it.
