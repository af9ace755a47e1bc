# The cost of the fixes after 0.4.0

Twelve local nodes with TLS ran `acfl bench` on an otherwise idle machine of 32 shared cores, alternately with b99ea91f and fb0c1320. Every run was verified.
The processor time is that of the nodes for one check-in, over whole epochs. The runs are in their order.

| Load | Figure | b99ea91f | fb0c1320 |
|---|---|---|---|
| 50,000 parameters, 2,000 a second | Processor time, ms | 3.89, 4.70, 3.99 | 4.76, 4.11, 3.77 |
| | p99, ms | 178, 651, 225 | 379, 270, 156 |
| 1.4 million parameters, 330 a second | Processor time, ms | 15.8, 13.3, 12.7 | 14.7, 13.5, 15.0 |
| | Its part in user mode, ms | 8.7, 9.1, 8.6 | 9.9, 9.3, 10.3 |
| | p99, ms | 163, 111, 122 | 161, 110, 150 |
| | Download, KB | 429, 464, 431 | 501, 567, 541 |
| | Sent to peers, KB | 571, 583, 578 | 657, 625, 649 |

The small model's figures do not differ beyond the noise. With the larger one, the median user time is 13% higher, the download 26% and the bytes to peers 12%, each outside the former range.

The load sends no asks, so the cost of [their linearizable read](bugs/ask-reads-stale-state.md) is not in these figures.

## The cause: the groups settle sooner

The benchmark starts cold, and measures while the reviewer still replaces its initial seeds. Each retirement and split writes models, and phones then download a second one.
Three nodes ran the larger model at 100 a second, with the generator of `fa3269b0`. Their cores were shared, so they acknowledged only 70 to 101, and the processor times are rough.

| Window | Figure | b99ea91f | fa3269b0 |
|---|---|---|---|
| 40 s, after 18 s | Events | 12, 14, 19, 24 | 45, 36, 50 |
| | Groups at the end, of 50 | 64, 58, 59, 64 | 49, 42, 50 |
| | Models downloaded for each check-in | 1.06, 1.03, 0.88, 0.99 | 1.32, 1.02, 1.50 |
| | Download, KB | 496, 467, 356, 444 | 593, 489, 475 |
| | Blobs sent to peers, KB | 139, 146, 142, 133 | 242, 208, 268 |
| 60 s, after 140 s | Events | 4, 3 | 0, 0 |
| | Download, KB | 424, 570 | 432, 554 |
| | Sent to peers, KB | 575, 583 | 601, 611 |
| | User time, ms | 8.0, 9.6 | 8.8, 9.3 |

So the new version has done within the measured minute what 0.4.0 spreads over three, and afterwards their downloads and times are equal. That is no regression.
The later 5% of peer bytes are sums and blobs, whose cost follows the epochs: those two runs acknowledged 8 and 18% fewer uploads.
The likely commit is `076c6f68`, since which a review's folds are no longer dropped beyond one epoch's limit. It was not bisected.

## The fixes up to 8f6d0984

Twelve local nodes with TLS ran `acfl bench` on an otherwise idle machine of 32 shared cores, alternately with b99ea91f (0.4.0) and 8f6d0984, each with its own generator. All 18 runs were verified, and no check-in was dropped, abandoned or refused.
Each started cold. The small model had a warm-up of 12 s and a window of 14 to 18 s; the larger one 18 s and 29 to 33 s. A warm-up of 140 s did not fit the available time, so **the larger model was not measured after that warm-up**.
Processor time and bytes to peers are those of the nodes for one check-in, over whole epochs. The download includes the warm-up.
The runs are in their order. Those after a semicolon are a second series on a fresh machine, added because of the first one's p99.

| Load | Figure | b99ea91f | 8f6d0984 |
|---|---|---|---|
| 50,000 parameters, 2,000 a second | Processor time, ms | 3.72, 3.47, 3.59; 3.74, 3.38, 3.40 | 3.53, 3.49, 3.51; 3.58, 3.50, 3.43 |
| | p50, ms | 75, 74, 74; 76, 73, 73 | 74, 74, 74; 74, 73, 73 |
| | p99, ms | 178, 177, 116; 145, 205, 119 | 264, 338, 226; 143, 124, 134 |
| | Acknowledged within 250 ms, % | 99.8, 99.6, 100; 100, 99.3, 100 | 98.9, 98.3, 99.2; 99.5, 100, 99.8 |
| | Download, KB | 63, 66, 64; 65, 64, 64 | 64, 64, 67; 69, 63, 65 |
| | Sent to peers, KB | 170, 172, 169; 167, 171, 171 | 170, 172, 172; 171, 171, 171 |
| | Groups at the end, of 50 | 50, 50, 50; 50, 50, 50 | 56, 55, 51; 50, 56, 56 |
| 1.4 million parameters, 330 a second | Processor time, ms | 13.3, 12.3, 12.4 | 12.9, 12.6, 12.5 |
| | Its part in user mode, ms | 7.97, 8.52, 8.55 | 8.90, 8.86, 8.71 |
| | p50, ms | 69, 69, 69 | 69, 69, 69 |
| | p99, ms | 111, 115, 122 | 104, 108, 109 |
| | Download, KB | 491, 469, 478 | 469, 568, 526 |
| | Sent to peers, KB | 571, 588, 583 | 627, 656, 628 |
| | Allocated, MB | 2.02, 2.20, 2.20 | 2.46, 2.67, 2.52 |
| | Peak memory of the nodes and the generator, GB | 14.6, 15.0, 15.4 | 16.0, 17.7, 16.7 |
| | Events in the window | 17, 17, 25 | 4, 4, 3 |
| | Groups at the end, of 50 | 63, 60, 68 | 50, 50, 50 |

The processor time and the p50 do not differ beyond the noise with either model, nor do the small model's bytes.

The small model's p99 was higher in every run of the first series, and two of them missed the 99% within 250 ms that defines a sustained rate. The second series did not repeat that: its median is 134 ms against 145 for 0.4.0.
There, both versions had single seconds with a p99 above 300 ms. A regression is neither shown nor excluded. Five of the six runs of 8f6d0984 ended with more than 50 groups, and none of 0.4.0.

With the larger model, the median user time is 4% higher, the download 10%, the bytes to peers 8%, the allocations 14% and the peak memory 12%, each outside the range of 0.4.0. The p99 is 6% lower.
The versions are again in different phases: 8f6d0984 ends with 50 groups, and 0.4.0 with 60 to 68. But 8f6d0984 now has fewer events in the window, so these runs do not show that earlier settling explains the additional bytes.

## The fixes up to eaead638, with asks

`scripts/measure-load` ran alternately with both versions on an idle machine of 32 shared cores: 12 nodes, 50 groups, a cold start, and pooled connections. Unlike above, each round begins with an ask, as in the libraries.
The windows were 20 s after 12 s, and 30 s after 18 s. All 12 runs were verified, and no check-in was refused, dropped or abandoned. The first pair waited most for its host's processors.

| Load | Figure | b99ea91f | eaead638 |
|---|---|---|---|
| 50,000 parameters, 2,000 a second | Processor time, ms | 4.8, 3.9, 4.0 | 4.4, 4.0, 3.8 |
| | p50, ms | 93, 76, 76 | **111, 105, 103** |
| | p99, ms | 251, 211, 159 | **432, 270, 196** |
| | Acknowledged within 250 ms, % | 99.0, 100, 100 | 96.3, 98.4, 99.6 |
| | Groups at the end, of 50 | 50, 53, 51 | 76, 53, 51 |
| 1.4 million parameters, 330 a second | Processor time, ms | 12.0, 11.3, 10.1 | **13.2, 12.4, 12.6** |
| | p50, ms | 68, 68, 66 | **89, 89, 89** |
| | p99, ms | 101, 104, 90 | **152, 130, 134** |
| | Sent to peers, MB | 0.53, 0.55, 0.55 | 0.64, 0.63, 0.70 |
| | Peak memory of the nodes, GB | 8.3, 8.4, 8.6 | 10.7, 11.4, 11.3 |
| | Groups at the end, of 50 | 116, 103, 100 | 52, 52, 61 |

A round takes 20 to 30 ms longer. The likely cause is [the ask's linearizable read](bugs/ask-reads-stale-state.md), which waits for one more batch: the load without asks had no such difference, and on four nodes a4d1951b and a later build both had 26 ms against 22.
The larger model's runs are again in different phases: 0.4.0 had folded few of its redundant groups yet. That may explain the bytes and the memory, but was not shown.
