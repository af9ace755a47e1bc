# Unread replies that net/http writes itself exhausted memory

**Found by** the independent tester `check-edge` (a model), in the fix of [the unread replies](unread-anonymous-replies.md).

**Symptom.** HTTP/2 requests with the header `te: x`, under a flow-control window of 0, took a node to 2.4 GB.

**Cause.** net/http answers them with 400, and long headers with 431, without calling a handler, so the bound on replies never saw them.

**Fix.** A connection that has not authenticated, and has had open HTTP/2 streams for 200 ms, is stalled. Beyond 8, the oldest is closed.

**Rejected.** A bound on all such connections without the delay would close honest ones in a burst.

**Cost.** A timer for a connection's first request, and an uncontended mutex for each request.

**Test.** `TestUnreadRepliesOfHTTPLibraryAreBounded`, which fails without the fix.
