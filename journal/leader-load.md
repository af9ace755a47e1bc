# What limits 12 nodes near 7,000 check-ins a second

## Problem

With fragments and I8 encodings, 12 VMs of 4 cores acknowledged 7,000 check-ins a second, but sustained only 5,000 to 6,000.
Followers were 60 to 75% busy and the leader about 80%. A check-in cost a node 5.3 ms of CPU: 2.8 in acfl, 1.6 in the network
tunnel, and the rest in the kernel. acfl's profile was flat: system calls 15 to 21%, Pebble reads 11%, copies 9%, AES 8%, tokens 5%, the competition 5%.

## Trials

Each is one run of 12 to 14 s on a fresh cluster; the figure is the share of check-ins within 250 ms. Two VMs lost 10 to 17% of their time
to other tenants, and the noise grew during the hour, so only the trials in one row can be compared.

| Offered | Control | Change | Kept |
|---|---|---|---|
| 6,700 | 79%, 58% | The leader is the last choice as a storage node, and owns no seed: 91%, 89% | The first half |
| 6,700 | 79%, 58% | The same with two spare storage nodes (k = 4): 65% | No |
| 6,700 | 79%, 58% | `GOMAXPROCS=3`: 55%. `GOGC=300`: 61% | No |
| 6,500 | 95% | Two spare storage nodes: 94% | No |
| 6,500 | 95% | Batching pause times 1.5 and Raft flush interval times 2: 99.8% | No: it did not repeat at 7,000 (52% against 63%) |
| 6,000 | 97% | No reviewer and no samples: 93% | No |
| 6,000 | 97% | Half the batching pause: 86%. Six proposals in flight instead of two: 94% | No |
| 5,000 | 99.8% | CUBIC instead of BBR: 91% | No |

Sparing the leader cut its inbound peer traffic from about 80 MB/s to 5. Every check-in waits for the leader twice, so its
queues are in everyone's latency. The two halves of that change were not measured apart.

The first admission limit, 96 requests in flight, was a guess. At 540 check-ins a second a node, the slowest VM reached it through
ordinary latency, and each refusal costs a client a second or more: p99 was 3.1 s at 6,500. It is now 192.

## Wrong guesses

- The reviewer. It takes 0.4 core on the leader and receives 16 MB in each epoch, so it looked like the cause of the tail. Turning it off gained nothing.
- BBR's pacing timers. CUBIC was no better.

## Not tried

- F32 signatures were a quarter of an I8 upload. They have since become I8 (`encodings.md`).
- Ordering first and replicating one sum for many updates. In one 20 ms batch a node sees about 11 updates of 30 to 200 groups,
  and a float32 sum is four times an I8 update, so by calculation it sends more bytes unless clients are routed by group.
