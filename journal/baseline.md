# Baseline

Tag `baseline`, commit f46bf859d20d4c4a79a8c74655507a53bf454768: whole-copy payloads, float32, no tuning.

## Grouping

Simulator seed 1, on a 32-core EPYC that other jobs kept at a load average of 60 to 110. The 12 node processes had their data on tmpfs.

| Run | Result |
|---|---|
| `acfl demo` | 50 s, 184 CPU-seconds; 96 seeds fell to 12 groups, 12 of 12 recovered; Ctrl-C left no process or file. Not timed on 2 cores at this commit. |
| `dialects`, 12 nodes | 30 of 30 recovered, 30 groups, adjusted Rand index 0.993; every community at least 0.057 nats better than local |
| `languages`, 12 nodes | 17 of 19 recovered (en-GB and ca-valencia merged with their twins), 17 groups; no community worse than local |
| `single`, 12 nodes | 1 group |

Each run had 60,000 updates acknowledged and 60,000 applied. The largest process of the `languages` run peaked at 0.92 GB.
In the `dialects` run the leader and four more nodes were killed at update 1,500 and restarted at 20,000. All 12 then listed the same 104 events.

## Throughput

Commit 76a649f, a few commits before the tag, on 12 VMs of 4 EPYC cores with a 3 ms round trip; TLS and tokens; 30 groups. Latency covers the download and the upload.

| Offered, a second | Duration | Acknowledged | p50 | p99 |
|---|---|---|---|---|
| 667 | 300 s | all 207,897, all applied | 69 ms | 169 ms |
| 900 | 20 s | all | 80 ms | 206 to 218 ms over four load machines |
| 1,200 | 15 s | all | 198 ms | 745 ms |
| 2,000 | 15 s | about 1,670 a second | 1,130 ms | 9.7 s |

So it holds 900 a second; in later, alternating runs the tagged commit also held 1,100. During the 5-minute run each node's data directory stayed between 412 and 673 MB.

At 900 a second a node moved 106 MB/s each way. acfl used 0.9 core, and the network tunnel and the loop device under the data
directory another 1.2.

## What the first independent check found

`acfl verify` showed that this commit's reviewer can merge well-separated communities in the first epochs, when a neighbor's
sample is still empty. The simulator's workloads did not show it.
