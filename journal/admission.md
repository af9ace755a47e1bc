# Admission: slow, stalled and flooding clients

## Problem

An upload is 200 KB from a phone. The fast path wants one buffer of exactly `Content-Length`, allocated before the read,
and memory must be bounded. Together these let anyone with a token reserve 200 KB for the price of a header. The target:
thousands of slow or stalled uploaders, or a few clients that flood, do not move the others' p99 past 250 ms.

## Method

`benchmarks/admission -rate 667 -duration 12s`, with `GOMAXPROCS=4`: three secure nodes on one otherwise idle 32-core AMD EPYC VM,
sharing one disk. `acfl bench` offers 667 float32 check-ins a second to all three, open loop and verified. The misbehaving
clients all go to node 1, with valid tokens. Each row ran three times, interleaved with the others; `a / b / c` are the runs.
CPU is node 1's total over the run, of which 10 s are warm-up. Refusals are those of the ordinary clients, of about 14,600 check-ins.

| Scenario | Misbehaving clients |
|---|---|
| `stalled-headers` | 4,000 connections send a header and one byte |
| `stalled-bodies` | 4,000 send all but the last byte (800 MB, against a budget of 512 MiB), and reconnect 5 s after an eviction |
| `slow` | 4,000 send 4 KB a second |
| `flood` | 5 clients on 160 connections upload without pause, and ignore `Retry-After` |

## Results

| Design | Scenario | Others' p99, ms | p50, ms | Refusals | CPU, s | Peak RSS, MiB |
|---|---|---|---|---|---|---|
| Chosen | none | 63 / 125 / 140 | 10 / 9 / 11 | 0 | 32 / 26 / 37 | 775 |
| Chosen | `stalled-headers` | 75 / 142 / 146 | 10 / 10 / 11 | 0 | 33 / 40 / 35 | 1,087 |
| Chosen | `stalled-bodies` | 75 / 134 / 173 | 10 / 10 / 11 | 0 | 47 / 37 / 40 | 2,216 |
| Chosen | `slow` | 95 / 92 / 151 | 10 / 10 / 10 | 0 | 34 / 35 / 35 | 1,664 |
| Chosen | `flood` | 83 / 103 / 131 | 10 / 10 / 10 | 0 | 29 / 29 / 30 | 701 |
| A semaphore on `Content-Length` | `stalled-headers` | 9,241 / 9,241 / 9,175 | 75 / 78 / 64 | 10,147 to 10,475 | 34 / 37 / 44 | 1,408 |
| Growing buffers, no eviction | `stalled-bodies` | 11,403 / 11,796 / 11,469 | 20 / 61 / 15 | 8,245 to 9,368 | 47 / 55 / 47 | 1,968 |
| No limit for each client | `flood` | 113 / 165 / 167 | 14 / 54 / 15 | 24 to 38 | 89 / 103 / 88 | 883 |
| The limit, with an immediate 429 | `flood` | 229 / 209 / 187 | 104 / 13 / 12 | 0 | 88 / 83 / 83 | 814 |

The undisturbed p99 itself ranges from 63 to 140 ms here, so the table resolves no difference under about 50 ms.
The other designs are one-line changes: `preallocationDivisor = 1` with `evictionAge = time.Hour`; the latter alone;
and skipping `acquireSlot` or `delayRefusal`.

## What was chosen, and why

1. **Exact-size buffers from a quarter of the budget; beyond it, buffers grow fourfold as bytes arrive.** A plain semaphore
   fails as predicted: about 2,700 headers hold all of it. While stalled senders hold the quarter, an ordinary upload pays 84 KB of
   copies, which the CPU column does not resolve.
2. **Eviction of the oldest incomplete body.** Growth alone only raises the price of the stall to 64 KB a connection.
   A body younger than one second is never evicted, so keeping the budget full takes 128 MB/s of real traffic or more.
3. **A token bucket and a concurrency count for each client, and a 429 that waits 0.5 s.** The limit alone was a wrong guess: it
   gained nothing, and its p99 was worse than with no limit. A refusal is so quick that the flooders sent a third more requests, and
   the node must still decrypt and discard each body. The delay cut 350,000 refusals to 5,600, and the CPU to the undisturbed level.
4. **Reply first, then discard the body.** By default `net/http` reads up to 256 KB before it replies, which a stalled client never
   sends, and closes on more, which destroys the reply for a client that reads after writing. If the discard fails the connection is
   aborted, so that the rest cannot be parsed as a request.

Found by reading, not by a run: on HTTP/2 a delayed refusal would hold its unread body in the connection's flow-control window,
which clients behind one load balancer share. So there the body is discarded before the delay.

Rejected without a run: shrinking a preallocated buffer once its sender proves slow. It needs a blocked read to be interrupted and
resumed, and an expired deadline ends an HTTP/2 body for good.

## What it costs, and what is not covered

- A full budget of 512 MiB makes a process of about 2 GiB: the garbage collector's headroom, evicted buffers, and 4,000 TLS connections.
- Under memory pressure an honest slow phone is evicted like a stalled one (`slow`: 560 to 773 of 4,000). It resends.
- The flooders' uploads are invalid, so that the benchmark's counts add up. They stop before replication, which flatters the row
  with no limit. Valid uploads within the limit (20 a second for each client and node) are ordinary load.
- A flooder that opens thousands of connections divides the delay's effect accordingly. Handshake floods were not measured.

## Coalescing TLS records

`crypto/tls` makes one system call for each 16 KiB record, 13 for a model. A 64 KiB buffer below TLS makes 4. In alternating 10 s
profiles of one node at 400 check-ins a second, on a busy machine, writing models took 1.07 / 0.92 / 1.23 s without it and
1.04 / 1.00 / 0.90 s with it, of about 11.5 s in all. That is within the noise, so it was removed.

It came back after a trial on 12 VMs, where each packet crosses a user-space tunnel. At 6,500 I8 check-ins a second, 94.8% were on time
with it, and 61.3% and 89.0% without. At 7,000, with longer batching pauses, 52% against 16%. These are single 14 s runs on noisy hosts,
so only the direction is established.
