# Running statistics in a list of arrays

## Problem

A Flower `NumPyClient` has arrays without names, and 0.2.0 guessed BatchNorm's statistics from their order. Both kinds of error gave a wrong model.
A bias that was taken for a variance had its negative elements reset to 1. A variance that was missed was stepped by the optimizer:
with Keras 3.15 (Dense, BatchNormalization, PReLU, Dense) and 16 clients, it was -0.016 after 8 rounds, and the served loss NaN from then on.

## Options

No rule on shapes and values is exact. A bias with LayerNorm is `0, 1, 0`, and so is BatchNorm without weights before PReLU. Only the last option was built.

| Option | Objection |
|---|---|
| A longer pattern | Moves the errors to other architectures |
| Refuse an ambiguous list | Refuses most models with LayerNorm, which worked |
| Probe the behavior of `fit` | The operator who creates the task has arrays, and no client data |
| Average every vector that could be a statistic, and bound none | Some weights get FedAvg instead of the optimizer |

## Result

The Keras model now has four `unknown` vectors: the statistics, and also a bias and a scale. Its smallest served variance settles at 0.013.
After 12 rounds the served loss was 0.22 to 0.61, with a median of 0.33, against 0.21 to 0.35 and 0.28 with every kind declared (seven runs each).

The list is stored with the task, because the stored sums depend on it. A task of 0.2.0 keeps the vectors that the node found, now as `unknown`.
A `variance` that the Python library of 0.2.0 guessed looks like a declared one, and keeps its bound.
