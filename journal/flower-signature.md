# A signature from an unchanged Flower client

## Problem

A signature is the sketched gradient of the *mean* loss, so its expectation does not depend on how much
data a client has. A Flower `NumPyClient` exposes no gradient. It has `fit`, which takes a number of
optimizer steps that grows with the data, and `evaluate`, which returns a loss. A signature whose mean
moves with the amount of data makes the reviewer split a community into its large and small clients.

## Options

The measure is the distance between the mean signature of 800 clients with 50 examples and that of 20
clients with 2,000 examples of the same community, divided by the distance between two communities.
The client trains a 12-16-4 network with Adam, and sums its loss over batches. One seed.

    PYTHONPATH=clients/python/tests python clients/python/benchmarks/compare_flower_signatures.py

| Signature | Size effect | Why |
|---|---|---|
| Delta of `fit` from the reference model | 0.67 | 40 steps go further than 1. |
| Delta divided by the example count | 0.63 | Linear only for plain SGD with a tiny rate. Adam's first step has unit size, and later ones saturate. |
| Delta of unit length | 0.46 | Noise takes a larger share of a small client's length, so its mean is shorter; and the path curves. |
| Finite differences of `evaluate` | 0.57 | Exact if `evaluate` returns a mean. This client, like many, returns a sum. |
| The same, divided by the loss | **0.03** | The gradient of the log of the loss: any factor cancels. The rest is sampling noise. |

Not built: taking the direction from `fit` and its length from one finite difference. It needs two
evaluations only, but by calculation it shrinks the mean by |g|² / (|g|² + |noise|²), which again depends on
the amount of data.

## Choice

Finite differences of the log of the loss. Signature element b is the derivative along the sketch
weights of bucket b, so it costs one `evaluate`. A finite difference of a mean is linear in the data for
any step, so a one-sided difference is enough, at half the cost of a central one. Dividing by the loss adds a
bias of order 1/n, below the noise of order 1/sqrt(n).

The costs:

- `signature_size` evaluations, so a Flower task defaults to 256 elements instead of 4,096, and separates
  close communities less well. The signature is reused while the loss at a fixed random model is unchanged.
  The first version compared the loss at the reference model, which is wrong: Flower's scikit-learn example starts
  from zeros, whose loss is the same on any data.
- The signature comes from the data that `evaluate` uses, usually the smaller part.
- `evaluate` must be deterministic. Dropout would swamp a difference, so two evaluations are compared first.

## Too little validation data

Finite differences merged communities with conflicting labels. The experiment: 30 clients in three label-shifted communities, a LeNet on smooth 32x32 images,
160 training and 40 validation examples, 10 rounds on a node of 0.2.0. A run passes if each community is exactly one group.

| Signature | Values | Runs that pass | Size effect |
|---|---|---|---|
| Finite differences on the validation data | 256 | 0 of 6 | 0.03 |
| The exact gradient on the validation data | 256; 4,096 | 0 of 4; 0 of 4 | |
| The exact gradient on the training data | 256; 4,096 | 4 of 4; 4 of 4 | |
| Delta of `fit`, of unit length | 4,096 | 4 of 4 | 0.46 |
| Gradients recorded during `fit` (chosen) | 256 | 11 of 12 | 0.02 |

The length of the signature was a wrong suspect: only the data matters. In the one run that failed, 28 of 30 clients were in a group of their own community, and there was a fourth group.
With whole rounds of `run_round` on a node of 0.3.0, 5 of 6 runs passed, and one merged two communities. A second series passed 16 of 16 with each of 256, 1,024 and 4,096 values.

Only `fit` sees the training data, and its result depends on the step count. So a `TorchFunctionMode` observes `Tensor.backward` during one `fit`, sums the losses and gradients, and hands the optimizer zeros.
It finds each weight's name by its values. The result is again the gradient of the log of the loss, so it has the same mean as the finite differences, unless training mode changes the model, as BatchNorm does.
It equalled the plain loop's within 2e-7 with `torch.compile`, `GradScaler`, a hand-written SGD step, float64, a sparse embedding and a proximal term. It misses `torch.autograd.backward(loss)`.

Other frameworks keep the finite differences, and with them this fault. The delta of `fit` would exchange it for a split by size.

## Against Flower's own class

Tried with `flwr.client.NumPyClient` from the source of Flower 1.28.0, on Python 3.10 and a 3-node cluster. The client was a
scikit-learn logistic regression that returns a summed loss. Two communities each had 30 clients of 100 examples and 30 of 4,000.
After 8 rounds, each of three seeds ended with exactly two groups, one for each community, with both sizes in it.
