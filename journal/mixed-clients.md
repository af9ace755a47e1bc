# Clients that mix two communities

## Problem

A bilingual client gets one community's model. If such clients are too few for a group, that can be worse than local training or one global model.
The idea was that the device also tries a combination of its two nearest models.

## Measurement

Six communities of 200 clients were taken from each of two recorded workloads. For each of the 15 pairs, four further clients interleave the texts of
two clients in runs of 20 tokens: two evenly, and two at 3 to 1. The trace has 7,000 check-ins in 48 hours. Both runs end with 6 groups.
They ran once, with seed 1, at commit `f853d300`, which has the device rule but 0.3.1's routing.

Each variant picks the lowest loss on the client's own data from the initial model and the candidates below. Cells are mean test losses.
"Nearest" is by the distance between the signature and the centroids. The experiment's code was not kept.

| Candidates | `languages`: even | 3 to 1 | Unmixed | `dialects`: even | 3 to 1 | Unmixed |
|---|---|---|---|---|---|---|
| The initial model alone | 4.411 | 4.376 | 4.363 | 4.378 | 4.361 | 4.317 |
| Local training | 4.370 | 4.314 | 4.174 | 4.363 | 4.339 | 4.261 |
| One global model | 4.025 | 4.017 | 3.972 | 4.261 | 4.225 | 4.177 |
| The device rule, as it is | 4.544 | 3.828 | 3.259 | 4.300 | 4.167 | 4.021 |
| The two nearest models | 4.598 | 3.825 | 3.259 | 4.303 | 4.184 | 4.019 |
| Those, and the sum of their changes | 4.598 | 3.825 | 3.259 | 4.303 | 4.184 | 4.019 |
| Those, and their mean | **4.002** | 3.882 | 3.259 | **4.243** | 4.159 | 4.019 |
| Those, their mean, and a mean at 3 to 1 | 4.009 | **3.759** | 3.259 | 4.244 | **4.155** | 4.019 |
| The nearest, and its mean with the initial model | 4.272 | 3.834 | 3.259 | 4.304 | 4.157 | 4.019 |

Each mixed cell has 30 clients, whose test texts are short, so their mixing shares differ by chance from those of the training texts.
That is how an even client can deploy a model that is better than the initial one on its data, and worse on its test data.

## Result

- The mean wins for even mixtures, by 0.54 and 0.06 nats. It also beats the global model, and costs unmixed clients nothing.
- The sum of the changes changed no cell, so it was a wrong guess.
- A mean with the initial model needs no second download, and gets half the gain on `languages` and none on `dialects`.

It was not built. The reply would have to name the second nearest entry, each device would download it, and all three libraries would change.
The mean of two separately trained neural models may also be far worse than that of two factorized bigram models; that is unmeasured, and should come first.

## Two prototypes

Both were built in the simulator. The workloads have six generated languages of 100 clients, and some even mixtures of each of the 15 pairs. Each cell is one run, and gives the mixed clients' mean loss.

- **Midpoint.** The device also evaluates the mean of the offer and the initial model. The independent reviewer `triage` (a model) proposed it.
- **Pair.** If a signature lies over a quarter of the way from its centroid to the next, the node offers the mean of those two heads, beside the group's head.

| Mixed clients of a pair | Groups | Local training | As it is | Midpoint | Pair |
|---|---|---|---|---|---|
| 2 | 7 | 4.100 | **4.245** | 4.062 | 3.953 |
| 2, another data set | 7 | 4.213 | **4.293** | 4.134 | 4.049 |
| 8 | 15 | 4.105 | 3.945 | 3.933 | 3.923 |
| 24 | 22 | 4.117 | 3.728 | 3.723 | 3.747 |
| The error in `TestClientThatMixesTwoCommunitiesBeatsLocalTraining` | | 0.30 | **0.68** | **0.50** | 0.05 |

The other clients' loss changed by at most 0.0005. So the bug needs a mixture with too few clients for a group: with 8 of a pair, the present rules beat local training.

Neither was kept, and the test stays an expected failure.

- The midpoint does not pass it. It would cost every device one more evaluation and one more model in memory in each round, in three libraries.
- The pair wins, but its model is no entry. It needs a download for each pair of heads in every encoding, running statistics, and a withdrawal when either parent is rolled back, while a device stores one entry ID. That is a new feature.

A round that has held-out data and trains a local model already has that model as a candidate, so only devices without one are affected.
