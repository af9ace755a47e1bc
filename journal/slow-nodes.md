# Slow nodes

**Problem.** A leader with 100 ms more on its links took every client's median from 9 to 811 ms, and kept leading. Only a slow disk had a rule.
A slow follower also delays its own share of the clients, which is over 1%, so replacing the leader cannot restore the p99 by itself.

**Decision.** Each node has one latency: its round trip to a majority, plus an append to its log. Pings carry it, and a node compares its own with the voters' median.
That replaces the leader's test of its disk. [docs/performance.md](../docs/performance.md#slow-nodes) has the result, which is one run.

| Choice | Reason |
|---|---|
| Relative to the median | Only a minority can be outliers, so a uniformly slow or overloaded cluster changes nothing |
| Pings, and no call of its own | They pass through both schedulers, and add no message |
| Five windows of 600 ms, instead of a moving average | After one stall of a second an average would stay above the margin for seconds |
| Refusals count only the delay beyond a link's minimum | With the absolute latency, the remote node of a layout of two and one would refuse its own region for good |
| Appends are weighted by their duration | With the plain mean, fsyncs of 60 ms did not make a node refuse in the test. Appends without a sync probably halved it |

**Misses.** A leader that shared a core with 8 busy loops was not replaced, although the median was 54 ms; its pings presumably stayed within the margin of 10 ms.
With 3% of its transfers stalled, the leader was replaced, but the node kept serving, and the p99 stayed at 627 ms. A mean over two or three pings hides such a tail; the node's own request latency would show it.
