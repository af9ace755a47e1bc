# `acfl plan`

**Problem.** The manual had a disk formula of four rows and six special cases, which repeated `capacity.Plan` by hand, and nothing for the network or the number of nodes.

**Design.** The groups' space is `capacity.Plan`. The traffic is the sum of five terms, each from the code that causes it: fragments (`quorum.EstimateCode`), sums, blobs,
encoded bodies (all three from the scheduler's step rates, `epoch.SteadyLoad`) and downloads. The workload's sizes are inputs.
The memory is the smallest setting whose shares hold the held payloads, the encoded bodies and a step, up to the default. Only the two constants of the processor time are fitted.

## Estimate / measurement, for each node

Each row is one run. The local ones are `scripts/measure-load` on a shared machine; their downloads are computed from the generator's counts.

| Nodes, parameters × groups, uploads a second | Sent, MB/s | To peers, MB/s | Disk in use, GB | Memory, GB | Cores |
|---|---|---|---|---|---|
| 12 VMs, 6.4M × 240, 667, aged less | 212 / 210 | | 11.8 / 9.9 | 12.9 / 12.8 | 3.2 / 3.9 |
| The same with a zone down | 351 / 315 | | | 12.9 / 12.8 | 5.3 / 4.9 |
| 12 VMs, fully aged | 212 / 195 | 123 / 125 | 11.8 / 11.2 | 12.9 / 12.7 | 3.2 / 2.5 to 3.9 |
| 6, 1.4M × 12, 60 | 12.8 / 13.4 | 9.3 / 9.6 | 0.45 / 0.42 | Not limited | 0.23 / 0.27 |
| 8, 4M × 6, 30 | 12.9 / 15.7 | 9.2 / 11.1 | 0.49 / 0.44 | 1.34 / 1.21 | 0.20 / 0.24 |
| 4, 50,000 × 30, 400 | 20.1 / 23.9 | 15.1 / 16.9 | 0.42 / 0.38 | 0.81 / 0.69 | 0.78 / 0.87 |
| 4, 1M × 30, 200 | 33.5 / 37.7 | 21.0 / 23.2 | 0.98 / 1.06 | 1.34 / 1.24 | 0.72 / 0.71 |
| **Run after the model was final** | | | | | |
| 6, 2.5M × 10, 80 | 23.9 / 28.6 | 15.6 / 18.2 | 0.65 / 0.62 | 1.07 / 0.96 | 0.40 / 0.39 |
| 10, 200,000 × 20, 150 | 13.1 / 15.8 | 10.1 / 11.1 | 0.33 / 0.34 | **0.81 / 0.52** | 0.26 / 0.24 |
| 4, 12M × 3, 12 | 26.1 / 32.1 | 17.1 / 21.2 | 1.09 / 1.01 | 2.42 / 2.26 | 0.38 / 0.39 |
| 6, 2.5M × 10, 80, after the fixed memory rose to 768 MiB | 23.9 / 26.5 | 15.6 / 18.4 | 0.65 / 0.67 | 1.34 / 1.15 | 0.40 / 0.37 |

The nodes ran with the planned `limits.memory_bytes`, and their caches grow to it. So that column shows that the setting carries the load, and not that a smaller one would fail.
The bold miss is the smallest allowed setting. A node of the VMs counts the cores of its tunnel; the process alone took 1.6 to 2.5.

**Misses.** 0.3.1's generator sends no check-in without a model, and the 12 VMs took 0.87 cores each for it, against an estimate of 1.2.
The disk to provision is a bound, with a complete history, an outage and the reserve: 28.7 GB for the 12 VMs. They had 24 GB, and used 18 GB with a zone down for minutes.
The plan selects 16 nodes for that load, since 12 need 88% of their links with a zone down. Twelve did miss their latency then; 16 were not run.

**Wrong guess.** The first version assumed that an owner has its vectors cached, and was 12 to 25% under each local run's peer traffic. The fetches were a third to four fifths of the blobs' writes.
The local runs are still up to a fifth above the estimate, which has no term for the first downloads, the Raft log, or the larger fragments of a lightly loaded node.

## The later runs of the target

After [stored bases](stored-bases.md), 12 VMs sent 170 MB/s each, and 280 with a zone down. The estimates are 25% and 26% higher. The terms, in MB/s of all nodes, against 110 s of one run at `609dede8` with all up:

| Term | Estimate | Measured |
|---|---|---|
| Payload fragments, and those fetched again | 804 | 856 |
| Sums | 274 | 248 |
| Blobs | 205 | 146 |
| Encoded bodies | 200 | 31 |
| Downloads | 1,067 | 769 |

The downloads are an input. Their default of 1.6 MB allows for evaluations and new phones, and that load had 1.15 MB. With `--download-bytes 1150000` the estimates are 188 and 315, which is 10% and 12% higher.
The encoded bodies assume a new head for each step. They were 211 MB/s at `73fa097d`, and in this run fell from 107 to 31 in two minutes, and later to under 1 on the node that was examined. Presumably its heads rarely changed; that was not checked.
A task that keeps releasing needs that traffic, so neither term was changed.

## A backup's space

The review of the known limits (K54) proposed a term for the models that a backup retains, which are at most the groups' bytes in use. It was not added, because
the space for an outage already covers them. Computed for the keyboard load:

| Nodes | In use, GB | Retained at most, GB | Planned, GB |
|---|---|---|---|
| 4 | 27.6 | 16.0 | 54.1 |
| 6 | 18.6 | 10.7 | 40.5 |
| 12 | 11.7 | 5.4 | 28.7 |
| 16 | 10.6 | 4.0 | 25.9 |

The measured peak of a backup during a rebuild, 22.1 GB on 12 nodes, was also within the plan. The memory's excess of 7% with tenfold models did not repeat on one machine, so it has no test:
three nodes with the smallest setting that the manual allows, 500,000 parameters, 100 initial groups and 55 uploads a second peaked at 62 to 73% of it in 160 s (one run). That is far less load than the original's.

It did repeat with the earlier set-up of one node and 6.4 million parameters, here with 32 aged groups, 5 GB on disk and 30 uploads a second (`acfl bench --keyboard`, one run each, on starved processors).

| `limits.memory_bytes` | Peak resident memory |
|---|---|
| 1,074 MB, the lowest valid value | 1,214 MB, 13% above |
| 1,982 MB, the manual's minimum for that model | 1,829 MB, 8% below |

The heap profile of the first run had 867 MB live, of which one step held 152, and the encodings of models with their cached bodies 175. Each of the four shares has 51 MB at that setting,
but a step or an encoding that exceeds its share runs regardless. The manual's 100 bytes a parameter cover those, and a node does not enforce them. "Tenfold" had meant stored models of ten times the setting, which neither run reached.
