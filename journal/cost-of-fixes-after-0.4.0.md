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
The cause was not examined. More frequent releases, or groups that settle sooner, would have that effect.

The load sends no asks, so the cost of [their linearizable read](bugs/ask-reads-stale-state.md) is not in these figures.
