# A node with a slow disk

## Problem

With one disk of twelve capped at 5 MiB/s and 50 operations a second, the cluster kept its rate. But that node stayed ready, and held each
request for the 5 s timeout: it applies an entry only after its own fsync, and every read and receipt waits for that.

## Options

The first three were compared by reasoning only.

| Signal | Why not |
|---|---|
| The duration of an fsync | Disks that are all slow would make every node unready, with nowhere for clients to go. It also misses slow reads |
| The share of requests that time out | It needs 5 s to react, and an unready node gets no requests with which to recover |
| The count of unapplied entries | What it means in seconds depends on the load |
| **The age of the oldest committed, unapplied entry** | Chosen. It is what a request waits for, and it is relative to the majority |

The limit is 1 s, counted in ticks so that a paused process does not exceed it. The commit index is taken from the leader's
`MsgApp`, because a follower's own never exceeds its log, and the leader stops sending to a follower that does not acknowledge.

## Results

Three nodes in simulated time (`internal/serve/node/disk_test.go`):

| Fsync duration | Before | After |
|---|---|---|
| 10 s on one node, leader or follower | It stays ready, and requests end after 5 s | Requests in progress end within 1.5 s, and later ones are refused at once |
| 0.8 s on all nodes, under load | Not run | All stay ready, and every upload succeeds |

## Limits

Fsyncs on different nodes are out of phase, so a node can be one fsync behind the majority. If every disk takes over 1 s, nodes can therefore
refuse in turn under load. An upload then waits for up to four such fsyncs, which is near its timeout anyway.
`TestNodesWithFsyncsOverOneSecondStayReadyUnderLoad` is an expected failure. An attempt with a lag limit of 5 s passed it at fsyncs of 1.2 s, but uploads timed out at 1.4 s.
It was dropped, because for that small range it gives up the promise that a node over 1 s behind refuses requests.
A node without requests or new entries has no lag, so a stalled disk shows only at the next write.
