# A round in the Go and Java clients: transfers, heap and CPU

All figures are from a machine that other jobs shared.

## Transfers that cancelled one another

One reset marked the node as down for every `Client` of a process. A transfer whose bytes were in a socket's buffer looked silent after 250 ms, found its node
down without a probe, and moved. In simulated time one reset cancelled 13 of 29 healthy uploads. Now a failed request only steers new requests, and only a
failed probe ends a transfer. The second probe had a flaw too: if the other node's health was current, its wait was eight times zero.

The benchmark ran for 60 s on three endpoints, with uploads of 0.3 MB, links of 20 to 60 KB/s, and a reset after 8 s on average. One run each:

| Client | Receipts | Unfinished uploads | Bytes sent for each upload | Failed attempts | Resets |
|---|---|---|---|---|---|
| Before | 360 | 84 | 1.73 MB | 4,510 | 3,864 |
| Resumable uploads | 423 | 0 | 0.59 MB | 2,791 | 1,930 |
| Also this fix | 375 | 0 | 0.35 MB | 1,082 | 1,512 |

The benchmark abandons a download after 10 s, which ended over half of the check-ins in all three runs, so the receipts do not compare the clients.

Two rules were missing from the first design of resumption. A transfer that outlasts the retry timeout was never followed by the query that shows its progress.
And a gateway that refuses the `POST` with any status but 405, or removes its offset, would have blocked the outbox or dropped the update.

## The Java heap

A round held up to ten decoded models, and needed 256 MB at 7.8 million parameters. Now it holds one besides the learner's.

| Option | Outcome |
|---|---|
| Direct buffers | Not built: Android counts them as heap |
| Every model in a temporary file | Not built: several writes of 31 MB a round, and a round must succeed on a full disk |
| Models stay in their mapped file or wire format, and are decoded for each use | Chosen. Only a model of the learner that equals no stored one is written to a temporary file |

The order changed with it. The shared models are compared first and training is last, so the trained model is never held beside another.
`TestJavaHeap` passes with `-Xmx96m` and G1. It failed with the serial collector, whose old generation of 64 MiB must hold both copies of the test's single tensor.

## CPU

`go test ./clients/conformance -v -run TestRoundCost -cost-tokens N` runs a bigram model with a full softmax, over TLS, with a new client for each round.
The needed passes are the signature, the training and the losses on all data. The passes on held-out data add another 0.09 to 0.13, and count against the library.
Its loops are scalar, so a faster runtime needs more tokens for the same ratio. Medians of rounds 2 to 10:

| Parameters | Tokens | Go: library, ratio (range) | Java: library, ratio (range) |
|---|---|---|---|
| 131,072 | 100 | 34 ms, 1.55 (1.39 to 1.70) | 193 ms, 4.07 (3.11 to 7.30) |
| 131,072 | 2,000 | 44 ms, 1.15 (1.13 to 1.16) | 175 ms, 1.24 (1.20 to 1.45) |
| 7,800,000 | 100 | 387 ms, 1.19 (1.17 to 1.22) | 546 ms, 1.26 (1.20 to 1.47) |

The goal was 1.2, which Java misses, as does a small model on little data. The first round, which expands the reference, costs 1.3 s in Go and 4.4 s in Java at 7.8 million.
Java's figures include its JIT compiler.

| Change | Gain by itself, at 7.8 million parameters |
|---|---|
| Go: only the save after a new decision encodes the deployed model, where all four did | The library's time fell from 567 to 464 ms |
| Java: the new round, in which only a sampled phone trains a local model | The round's time fell from 5.2 to 4.1 s. The library's stayed, at 640 and 615 ms, so the smaller heap costs no time |
| Java: a soft reference keeps the decoded served model | From 615 to 546 ms, which is near the noise |

I expected Java's nine decodings of the served model to dominate, and they did not: its profile is flat, over finiteness checks, checksums and file writes.
On the small model Java's library time rose from 120 to 175 ms. The ask adds a TLS connection and the schedule a synced file; I did not separate them.
In Go the largest remaining item is the copy that each callback owns.

A later profile of 80 Go rounds at 131,072 parameters and 100 tokens (ratios 1.18 to 1.34) found no single remedy. The held-out passes are 9% of the round, the four synced state writes 2.3%, the copies 1.7% and the check-in 1.1%.

## Java: one connection for a round, and the serial collector

By thread, the library's 170 ms on the small model were about 100 ms of the JIT compilers, 40 ms of the request threads and 26 ms of the caller's.
A round made three TLS handshakes, and their code was much of what the compilers worked on. Each request had its own connection, because `HttpURLConnection`
cannot evict one from its pool, and a retry behind a TCP load balancer needs a new one.

| Option | Outcome |
|---|---|
| The platform's pool, with `Connection: close` on retries | Not built: the first retry would still reach the failed node |
| The platform's pool without any closing | 55 to 118 ms after three rounds, in one run. It keeps the connection between rounds, which no phone does |
| A socket factory as the pool's key, replaced after a failure, 5 idle seconds or the call's end | Chosen. Android's pool was not tried |

Medians of rounds 2 to 10, old and new alternately:

| Parameters | Tokens | Runs | Library before | After | Ratio before | After |
|---|---|---|---|---|---|---|
| 131,072 | 100 | 3 | 160 to 179 ms | 115 to 124 ms | 2.76 to 2.90 | 2.26 to 2.34 |
| 131,072 | 2,000 | 3 | 159 to 172 ms | 110 to 127 ms | 1.18 to 1.19 | 1.16 to 1.17 |
| 7,800,000 | 100 | 1 | 556 ms | 540 ms | 1.19 | 1.17 |

The old code's ratios are below those of the table above, which were measured under another load. A small model on little data still misses 1.2: that would leave the library about 10 ms.

The serial collector's old generation has 64 MiB, and two copies of the test's tensor take 59.5. The decompressed bodies of the packed models filled the rest.
I first planned to decode every tensor in chunks, but `loadParameters` and the gradient need two copies anyway. Now only a soft reference holds a decompressed body, and its mapped
download is decompressed again on demand. Six rounds pass in 96 MB with the G1, serial, parallel and Z collectors. They fail in 80 MB with G1. The rows above include this change.

## The small model at the release

With 131,072 parameters and 100 tokens, three runs gave 1.32 to 1.35 in Go and 2.35 to 2.59 in Java (medians of rounds 2 to 10, at a load near 65).
The needed passes take 92 to 126 ms. The passes on held-out data take another 10 to 14, which is half of what 1.2 leaves, since `Evaluate` and `ComputeLoss` are separate callbacks.
So the library would have about 10 ms. Go's takes 23 to 33, and Java's 117 to 134, of which the JIT compilers had the largest share above. No change was made.
