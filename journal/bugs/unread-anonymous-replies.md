# Unread replies to anonymous callers exhausted memory

**Found by** an independent tester (a model).

**Symptom.** HTTP/2 requests without a token, under a flow-control window of 0, took a node to 2.4 GB in 10 s.

**Cause.** Each blocked reply kept its goroutine and headers for 30 s, and every limit applied only after authentication.

**Fix.** A node counts the replies in progress to unauthenticated callers, over both protocols: refusals, public routes and the router's redirects.
Beyond 2,048 it closes the connection of the oldest. The reply is flushed while it is counted, since HTTP/2 otherwise blocks after the handler has returned.
An unread HTTP/2 body is freed at once, and a connection that takes no byte for two minutes is closed.

**Rejected.** Fewer streams a connection still multiply by 20,000 connections. Resetting only the stream needs a write, which such a caller can block too.

**Cost.** A mutex for each anonymous reply. A load balancer that does not read such replies can lose a shared connection.

**Test.** `TestUnreadAnonymousRepliesAreBounded`, which failed before the fix.

**Reruns.** Each of the finders' scripts passed three times after the fix, and so did one run of each control.
