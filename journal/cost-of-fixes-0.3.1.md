# The cost of the fixes on the upload path

`acfl bench --nodes 3 --secure --rate 667 --duration 20s` on an otherwise idle 32-core AMD EPYC, alternately with f8c3822 (0.3.0) and fa98730.
Three nodes are the worst case of the further payload fragment. Every run verified, and refused nothing.

| | 0.3.0 | fa98730 |
|---|---|---|
| p50, ms | 10.9, 11.3, 11.3 | 11.7, 11.3, 12.1 |
| p99, ms | 21.6, 18.9, 22.1 | 20.1, 22.5, 31.2 |
| Processor time, s | 134.0, 121.4, 125.5 | 130.6, 131.0, 131.2 |

The median processor time is 4% higher, within the range of 0.3.0's runs. Named tasks, larger models and 12 nodes were not timed.

## Without the reuse of log files

The same method, later and with 9a2247d:

| | 0.3.0 | 9a2247d |
|---|---|---|
| p50, ms | 12.5, 12.5, 11.6 | 12.9, 13.2, 12.3 |
| p99, ms | 26.1, 21.4, 20.7 | 26.8, 23.4, 30.3 |
| Processor time, s | 144.5, 133.8, 141.1 | 141.9, 143.5, 142.3 |

The median p99 is 5 ms higher, and the median p50 0.4 ms.

## With the weight of opposing updates

The same method with e521ab7, whose upload path has two more dot products:

| | 0.3.0 | e521ab7 |
|---|---|---|
| p50, ms | 12.4, 11.3, 12.7 | 12.0, 12.6, 12.6 |
| p99, ms | 26.1, 21.2, 23.3 | 22.4, 22.7, 21.1 |
| Processor time, s | 149.4, 136.3, 134.3 | 146.7, 139.0, 143.3 |
| Groups after 25 s, of 30 communities | 31, 32, 34 | 33, 39, 35 |

The median processor time is 5% higher, within the range of 0.3.0's runs. The latencies do not differ.

## Without that weight, and with resent fragments

The same method with d442c74:

| | 0.3.0 | d442c74 |
|---|---|---|
| p50, ms | 12.7, 11.9, 10.8 | 13.1, 11.3, 11.5 |
| p99, ms | 26.0, 19.1, 18.6 | 23.6, 20.0, 18.8 |
| Processor time, s | 135.7, 124.3, 124.0 | 138.4, 135.6, 129.2 |

The median processor time is 9% higher. It was higher in all four comparisons, by 1% to 9%.
