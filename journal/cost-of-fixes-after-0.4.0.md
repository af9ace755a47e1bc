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
