# Restarts, overload and distant sites

Figures are from 12 VMs of 4 cores with 50,000 parameters in I8, one run each. [performance.md](../docs/performance.md) has the current ones.

## Restarts

A rolling restart had a p99 of 3 s for clients behind one DNS name. The cluster was never slow: a node that was draining or catching up accepted
connections and answered 503, and the client then waited its `Retry-After` of 1 to 3 s. After a refused connection it tries the next address at once.

| Option | Result |
|---|---|
| A `Retry-After` of 0 | Not built. The API promises at least 1, and a cluster without a quorum would get a retry storm |
| Relay the request to a ready peer | Not built. It needs a second request path through the peer transport, with its own limits |
| **Close the port before the drain, and open it after the catch-up** | Below |

| `--random-nodes` | 0.1.1: p99; refusals | After, on other VMs |
|---|---|---|
| Rolling restart at 2,000/s | 3,097 ms; 5,325 | 124 ms; 0 |
| 5 nodes killed, and started after 15 s, at 1,000/s | 1,466 ms; 392 | 142 ms; 0 |

A node without a majority or with an empty disk opens its port early, so it still answers 503.

## Overload

Three changes were made together. A node that would refuse every check-in does so before it verifies the token. The limits on requests in progress were about doubled,
and count a request by its own size: by the task's largest size, 17 packed updates of 1.4 million parameters reached the soft limit.
Shedding for late publication starts at 16 s instead of 8, which is an ordinary epoch of a large model.

At 16,000/s the cluster then acknowledged 9,704/s, above the 8,500/s at which it was already late, and tokens took 8% of a node.
Refusing recent clients first still comes after authentication, because it would otherwise tell anyone when a client last reported.

With new connections a refusal still costs a handshake, which was 39% of an overloaded node: X25519 11%, ML-KEM 10%, the signature 5%.
Dropping the post-quantum key exchange was rejected, because updates reveal text. Pausing `accept` was rejected, because uploads and probes would wait with the check-ins.

## Tuning that gained nothing

10,000 new connections a second with 7,000 parameters, on time in two alternating rounds. The control's own spread covers most of it.

| Variant | On time, % |
|---|---|
| Control | 95 / 86 |
| Twice the fragments' pause | 86 / 99 |
| No extra redundancy under light load | 87 / 99 |
| Twice the Raft flush interval | 90 / 93 |
| `GOGC=300` | 75 / 62 |
| The pause, the interval and `GOGC` together | 75 / 38 |

Two earlier mechanisms were removed without a new trial. The self re-exec for the timer slack had gained 1% under load ([check-in-cost.md](check-in-cost.md#on-12-vms)).
The handover to a node with faster syncs had gained 12 ms at light load ([tail-latency.md](tail-latency.md)), and duplicated the one from a stalled disk, which stays.

## Three sites

A check-in outside the leader's site takes five round trips between sites: two for the ReadIndex, one for the fragments, and two for the `Accept`.
At 80 ms that is 400 ms, and the median was 424. A p99 of 250 ms allows two and a half, which needs all of these:

1. The follower asks a majority for its term while it asks the leader for the commit index.
2. Followers send their acknowledgments to the proposer too.
3. Storage nodes acknowledge to the leader, which appends the `Accept` once the payload is durable.

The first two count acknowledgments outside Raft, where the model of [disk recovery](disk-recovery.md) does not fence them. Any two together still miss the target, so none was built.
Leases were rejected, because P3 must not depend on clocks.

## What the final runs showed

- With 1.4 million parameters, the flush at the end of a drain waits for two epochs, and several nodes reached the 20 s of `drain_timeout`. Nothing is lost by that.
- One run at 6,667/s is not in the tables and was repeated. It followed a kill of all nodes, and 7 of its 9 load machines were not ready within 4 s. The cause was not investigated.
