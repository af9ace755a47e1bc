# Performance of release 0.2.0

**12 nodes sustain 667 check-ins a second with a model of 1.4 million parameters**, each on a new TLS connection. With 50,000 parameters they sustain about 6,667.

## Method

Commit `99476a3` ran on 12 VMs of 4 EPYC cores, and [`acfl bench`](../docs/benchmark.md) on 9 more. TLS, tokens and the reviewer are on, and the settings are the defaults.
The cluster knows 2 million clients in 50 groups, and every upload follows a download. The load is open loop, and every run verified that acknowledged equals applied.
A check-in is *on time* if it is acknowledged within 250 ms of when it was due, download included. A rate is *sustained* if 99% are.

```sh
# On load machine I, from 0 to 8, with the same START in Unix seconds:
acfl bench --operator-dir cluster/operator --groups 50 --parameters 1400000 --connections new --max-in-flight 500 \
  --rate 667 --duration 10m --shard-count 9 --shard-index $I --start-at $START --report $I.json
acfl bench merge [0-8].json --report report.json
```

The VMs' traffic crosses a tunnel that runs on their own cores, with a round trip of 2 ms. Their speeds differ by up to a factor of 2, and they lost
2 to 10% of their time to other tenants. `a / b / c` are repeated runs; every other figure is one run.

## 1.4 million parameters

Every check-in opens a connection, and uses the default [packed encoding](../docs/encodings.md).

| Offered, a second | Duration | On time, % | p99, ms | Apply lag p99, s | Peak memory, GB |
|---|---|---|---|---|---|
| **667** | 10 min | 99.9 | 175 | 15 | 3.5 |
| 1,000 | 30 s | 99.0 | 251 | 16 | 3.6 |
| 1,334 | 40 s | 82 | 528 | 21 | 3.4 |
| 667, while a new task's 96 groups merge | 75 s | 98.0 | 315 | 30 | 3.1 |
| 170, with release 0.1.1 in I8 and 13,000 known clients | 20 s | 94.6 | 317 | 13 | 2.6 |

A check-in's bodies are 918 KB, against 3,042 in I8: 177 up and 741 down. These runs download whole models, because differences start after an hour of task time.
Each group is [released about once a minute](../docs/architecture.md#epochs). After the long run one node held 3.9 GB of blobs and payloads.

The limit is 8,388,608 trainable parameters, beside 1 GiB of frozen tensors. Speed at that size was not measured with the server optimizer.

## Throughput

The model has 50,000 parameters, for which I8 is the default encoding. Runs last 10 s, and alternate with the other system on the same machines.

| System | Encoding | Connections | Offered, a second | On time, % | p99, ms |
|---|---|---|---|---|---|
| acfl | I8 | Pooled | 6,667 | 97.9 / 99.9 / 100 | 276 / 204 / 195 |
| acfl 0.1.1 | I8 | Pooled | 6,667 | 100 / 100 / 100 | 150 / 147 / 194 |
| acfl | I8 | New | 5,000 | 99.7 / 100 / 99.8 | 225 / 198 / 220 |
| acfl 0.1.1 | I8 | New | 5,000 | 100 / 100 / 99.9 | 178 / 167 / 190 |
| acfl, `--random-nodes --largest-group-share 0.6` | I8 | Pooled | 5,333 | 99.6 | 189 |
| acfl | Packed | Pooled | 10,000 | 98.2 / 91.6 / 97.0 | 270 / 696 / 319 |
| acfl | Packed | Pooled | 13,334 | 66 | 3,113 |
| acfl | Packed | New | 7,000 | 88.7 / 84.5 / 91.0 | 336 / 406 / 344 |
| acfl | F32 | Pooled | 2,600 | 99.9 / 100 | 179 / 184 |
| NATS JetStream | 200 KB messages | Pooled | 1,300 | 100 / 99.8 | 44 / 197 |
| NATS JetStream | 200 KB messages | Pooled | 1,600 | 100 / 90.9 | 61 / 7,365 |

So at this size acfl is no faster than 0.1.1, which has no server optimizer, and its p99 is higher. With new connections it acknowledged 7,325 of 10,000 packed check-ins a second.
In F32 it sustained 1.6 to 2 times the rate that [NATS](../benchmarks/nats/README.md) did; neither ran at a higher one.
NATS syncs 3 of 5 replicas, and has no TLS, download or learning; its p99 is that of the worst load machine.

### Hardware limits

A VM saturates near 220 MB/s each way. CPU time includes the tunnel and the kernel, at the highest rate that was fully acknowledged.

| Check-in | Bytes that the nodes send | Network limit, a second | CPU time | CPU limit, a second |
|---|---|---|---|---|
| 1.4 million parameters, new connection | 1,300 KB | 2,000 | 29 ms | 1,700 |
| 50,000 in I8 | 180 KB | 15,000 | 4.2 ms | 11,000 |
| 50,000 packed | 79 KB | 33,000 | 3.0 ms | 16,000 |
| 50,000 packed, new connection | 108 KB | 24,000 | 5.6 ms | 8,500 |

The p99 passes 250 ms once the VMs are about 75% busy, because an upload waits for up to 11 of the 12 nodes.

## Faults and overload

[Guarantees](../docs/guarantees.md#measured-under-faults) has the checks of correctness. The restarts use `--random-nodes`, so clients obey every `Retry-After`.

| Case | Model | Offered, a second | On time, % | p99, ms |
|---|---|---|---|---|
| Rolling restart, a node every 6 s, each away for 13 to 30 s | 1.4 million | 667 | 88 | 700 |
| 5 nodes killed, and started after 25 s | 1.4 million | 667 | 44 | 6,029 |
| 5 nodes down | 50,000 in I8 | 2,000 | 100 | 169 |
| 5 nodes down | 50,000 packed | 4,000; 5,000 | 99.5; 93.6 | 234; 350 |
| Rolling restart \* | 50,000 in I8 | 2,000 | 100 | 124 (0.1.1: 3,097) |
| 5 nodes killed, and started after 15 s \* | 50,000 in I8 | 1,000 | 99.8 | 142 (0.1.1: 1,466) |
| Three sites 80 ms apart, with clients in each \* | 50,000 in I8 | 667 | 0 | 473 (0.1.1: 485) |

\* Measured without the server optimizer and with fewer known clients; the two restarts also on other VMs.

With 5 down, each of the other 7 nodes stores [a whole copy](../docs/storage.md#what-is-on-disk-at-acknowledgment) of everything. **These VMs then do not sustain 667 a second of the large model**:
epochs take 16 s, and nodes shed load. Across sites a check-in takes five round trips between them.

| Overload, 50,000 parameters in I8 | Offered, a second | Acknowledged, a second | Peak memory, GB |
|---|---|---|---|
| Pooled | 9,500 | All, 54% on time | 2.3 |
| Pooled | 19,000 | 8,556 | 3.1 |
| New connections, where a refusal still costs a handshake | 12,000 | 4,531 | 3.2 |

## Node count

These runs used 50,000 parameters in I8, on other VMs, with under 400,000 known clients.

| Nodes | Offered, a second | On time, % | p99, ms |
|---|---|---|---|
| 24 | 9,000 | 95.7 | 319 |
| 24 | 12,000 | 89.3 | 362 |
| 48 | 8,000 | 98.6 | 264 |
| 48 | 12,000 | 89.1 | 358 |

**More than 12 nodes acknowledge more, but none of these rates was sustained.** An upload waits for more holders, and the leader sends every record to every node.
