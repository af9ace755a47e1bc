# The Raft loop: packets, latency and failover

## Problem

All 12 nodes propose, and every check-in needs a ReadIndex. Unbatched, the leader exchanges 44 messages for each proposal and 22
for each read. On the reference machines a packet crosses a tunnel that runs on the node's own cores.

The wall-clock figures come from a 32-core machine at a load average of 60 to 85. The counts are reliable; the latencies are not.

## Pacing

`BenchmarkTwelveNodes`, 7,000 operations a second, three alternating runs of 8 s:

| Variant | Envelopes per operation | Raft messages per operation | p50, ms |
|---|---|---|---|
| No pacing | 10.7 / 10.1 / 9.2 | 10.9 / 10.2 / 9.3 | 2,017 / 2,160 / 4,376 (one election) |
| Flush every 400 µs times the peer count | 0.70 / 0.70 / 0.70 | 9.8 / 8.8 / 9.7 | 160 / 230 / 172 |
| **And drop superseded messages** | 0.70 / 0.71 / 0.72 | 1.2 / 1.3 / 1.3 | 160 / 163 / 124 |
| The same at 800 µs | 0.38 / 0.38 / 0.37 | 1.1 / 0.9 / 0.9 | 53 / 111 / 118 |

800 µs wins on a saturated machine, but doubles the wait at every load. It is the first setting to try if the leader's CPU binds.

## Pacing every hop was too slow at today's load

On real machines with a 3 ms round trip, at 900 check-ins a second, a follower's read took 22 ms and the leader's 11. A request waited for
a flush at each of four hops. Now a follower below 300 requests a second sends at once, and the leader answers it at once; only the
leader's broadcast is paced. In simulated time (3 ms round trip, no fsync time, Poisson arrivals, one run each):

| Check-ins a second | Write p50 / p99 before, ms | After | Leader's packets a second before | After |
|---|---|---|---|---|
| 100 | 9.2 / 18.7 | 6.4 / 10.2 | 4,700 | 5,600 |
| 667 | 11.1 / 14.7 | 8.1 / 10.4 | 5,100 | 11,600 |
| 2,000 | 11.5 / 15.5 | 14.6 / 19.4 | 5,100 | 7,600 |
| 6,667 | 15.6 / 18.2 | 15.1 / 19.9 | 5,100 | 5,600 |

It spends packets where there is CPU to spare. It is worse at 2,000 a second, where followers are at the threshold.
The load is measured by requests, not by the flush limiter's tokens: acknowledgments alone would keep that limiter empty.

## Failover

With 7 of 12 alive every vote is needed, so two simultaneous candidates both lose. Election timeout 600 ms, simulated time:

| Variant | Runs | Over 2 s | Median | p99 |
|---|---|---|---|---|
| 6 ticks of 100 ms | 100 | 9 | 0.64 s | over 2 s |
| 60 ticks of 10 ms | 600 | 3 | 0.66 s | 1.4 s |
| **And a refused candidate's clock runs 4 times as fast** | 600 | 0 | 0.66 s | 0.96 s |

Simulated nodes tick in phase, which overstates the first row. A shorter timeout for every candidate was rejected: votes wait
for an fsync, so slow disks would never elect anyone.

### A leader that can send but not receive

The log of a failed run showed four waits in a row. CheckQuorum needs a whole silent period, so the leader lasted 1.2 s, and its heartbeats
stopped only at 1 s, when the transport closed its connections. The followers then waited their own timeout. Three campaigned in one tick,
and each got six refusals. Raft makes such a candidate a follower, whose clock the rule above did not speed up.

| Variant, 12 nodes, simulated time | Runs | Over 2 s | Median | p99 | Maximum |
|---|---|---|---|---|---|
| Before | 2,000 | 2 | 1.47 s | 1.75 s | over 2 s |
| The faster clock also after a lost election | 1,000 | 0 | 1.47 s | 1.73 s | 1.93 s |
| And the leader steps down after 0.6 s without a majority | 1,000 | 0 | 1.25 s | 1.50 s | 1.67 s |
| **And it sends `MsgTimeoutNow` to one follower** | 5,000 | 0 | 0.61 s | 0.62 s | 0.62 s |

Raft's own transfer cannot do this under load: it waits for an acknowledgment of the whole log, which this leader never receives.
If the chosen follower is down, the third row applies.

Log writes are asynchronous so that heartbeats never wait for a disk. No paced benchmark run had an election.

## Point reads

A node's profile showed 8% of its CPU in Pebble's `Get` with only 40,000 keys. I suspected Bloom filters and the number of levels;
85% was cache misses in the memtable's skiplist. A direct-mapped cache of written values now sits in front.

| 12 nodes, 100,000 keys | `Get`, share of CPU | `Set`, share of CPU |
|---|---|---|
| No cache | 23 / 23 / 24% | 1.3 / 1.4 / 1.4% |
| Cache that empties when it grows (10 s runs) | 21 / 24 / 25% | not recorded |
| **Cache that keeps its contents** | 10 / 11 / 11% | 4.7 / 5.2 / 4.7% |

It holds half a million records, so it does little for 20 million uniformly drawn keys. There a `Get` costs about 65 µs, spread over
the skiplist, the block cache and one `pread`: 0.45 of a core at 7,000 a second, on the one goroutine that applies.
`client-table.md` removes that read, and this cache with it.

## Reads on a sole voter

Raft postpones a ReadIndex until the leader has committed in its term, except when the leader is the only voter. The commit index is
stored only with later entries, so after `kill -9` a one-node cluster answered with the previous receipt in 5 of 6 restarts.
The loop now postpones those reads itself (`mustPostponeReads`).
