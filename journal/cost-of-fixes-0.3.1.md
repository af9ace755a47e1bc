# The cost of the fixes on the upload path

`acfl bench --nodes 3 --secure --rate 667 --duration 20s` on an otherwise idle 32-core AMD EPYC, alternately with f8c3822 (0.3.0) and fa98730.
Three nodes are the worst case of the further payload fragment. Every run verified, and refused nothing.

| | 0.3.0 | fa98730 |
|---|---|---|
| p50, ms | 10.9, 11.3, 11.3 | 11.7, 11.3, 12.1 |
| p99, ms | 21.6, 18.9, 22.1 | 20.1, 22.5, 31.2 |
| Processor time, s | 134.0, 121.4, 125.5 | 130.6, 131.0, 131.2 |

The median processor time is 4% higher, within the range of 0.3.0's runs. Named tasks, larger models and 12 nodes were not timed.
