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

**The first version missed two cases.** A leader that shared a core with 8 busy loops was not replaced, although the median was 54 ms; its pings presumably stayed within the margin of 10 ms.
With 3% of its transfers stalled, the leader was replaced, but the node kept serving, and the p99 stayed at 627 ms. A mean over two or three pings hides such a tail; the node's own request latency would show it.

**Waits for a processor.** The starved leader's round trips were only 3 ms, since it is already running when it pings. Its timers were 8 ms late.
The latency now includes four such waits, beyond the timer slack. That leader is now replaced.

**Stalls.** A node that refuses has no requests, so their latency could not end the refusal, and pings remain the signal. A node takes the longest delay of each window,
omits its worst peer, and is an outlier if 5 of 16 windows exceed four times the voters' median plus 100 ms. After one stall it pings in every tick, because a loaded node would see a stall in only a fifth of the windows (computed).
The p99 of each second was back under 40 ms after 4 s, for a lossy leader, a lossy follower and a follower that was paused for 300 ms of each second.

Comparing the same statistic on both sides was wrong. When all nodes began to stall, each crossed the threshold before its peers' reports arrived, and all refused. Peers now report their second-longest delay, and a node compares its fifth.

**One lossy link** between the leader and a follower left the p99 at 549 ms, since each end omits the other as its worst peer. Refusing would not do: a follower cannot tell that link from a lossy leader.
The leader now hands over to a voter that reports no such link. In three faults of one run that took 3 to 4 s, and the p99 was then 26, 10 and 22 ms.
I expected a lossy follower to stall on all links, so that no voter would qualify. But the leader's link is the busiest, and with 1% of loss the leadership moved 8 times in 70 s.
So a node that has handed over is no such successor for 10 minutes. A lossy follower can still cost one handover for each other voter in that time; at 3% it cost two.

Three runs of `edb9d378` had these p99, in ms: a starved leader 84 / 68 / 81, a lossy leader 23 / 20 / 30, a lossy follower 28 / 16 / 40, and a paused one 30 / 13 / 16. The manual has their medians.
