# Exporting the gradient graph

## Problem

A phone needs the backward pass without PyTorch, and its library should not parse ONNX. A prototype had exported one transformer, for one batch size and with gradients in every run.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| Evaluation without a backward pass | One `If` branch for each mode. An LSTM's batch takes 13 ms for the loss, and 39 to 47 ms with gradients | Two files would need two sessions and a second artifact in the task |
| A smaller last batch | Axis 0 is symbolic while `make_fx` traces. The export checks 1, N and N + 1 rows, because tracing assumes at least 2 | Padding to a fixed size needs that size in every library |
| Padding | The graph applies `TorchLearner`'s rule: a batch with a zero loss runs again with constant parameters | Counting nonzero losses drops the examples that a model fits exactly |
| ATen to ONNX | PyTorch's exporter, and six rewrites for operators that it lacks or converts badly | A converter of our own, which was not built. It would be a table of about 100 operators to maintain |

The exporter's cost is its versions and its speed. Those of PyTorch 2.12 and 2.13 fail with onnx-ir 0.1.12, the newest that was available, so the development environment went from 2.13 to 2.10.
That showed that 2.10 hides `torch.autograd.backward` from the Flower adapter. An export takes 7 to 56 s of CPU time, mostly for symbolic shapes.

## Speed

`clients/python/benchmarks/time_graph.py`, one core of a loaded machine. Each figure is the median CPU time of 8 rounds of `GraphLearner`, over that of `TorchLearner`.

| Model | First version | Final, three runs |
|---|---|---|
| Transformer, 76,000 parameters | 0.85 | 0.83, 0.83, 0.87 |
| Transformer, 6.5 million | 1.23 | 1.10, 1.09, 1.03 |
| LSTM, 1.4 million | 1.75 | 1.06, 1.06, 1.01 |
| Convolutions, 25,000 | 1.02 | 1.15, 1.09, 1.09 |
| Perceptron, 6.3 million | 1.02 | 0.95, 0.99, 0.99 |

The guess for the LSTM's gap was the unfused gradient of the cross entropy. The profile showed the forward mode instead: without `requires_grad`, `matmul` traces as a copy of the weight for each row.
Tracing with it took a batch's loss from 30 to 13 ms, and the large transformer's from 57 to 36. Padding instead of scattering the gradient of `select` removed 6 of that transformer's 131 ms.
The cross entropy's five elementwise passes remain, at a fifth of the LSTM's gradient.

A LoRA task on a base of 117 MB is 0.5 MB with external tensors. Checking the base takes 0.11 s in each process, and a round 1.0 s with the graph and 1.3 s with PyTorch (one run).

## Learning

The 64 devices of `examples/export_graph.py` ran 20 rounds, on 10 new clusters for each learner. All 20 ended with one group for each dialect. These are the held-out losses of the deployed models, as means and standard deviations over the clusters.

| Dialect | `GraphLearner` | `TorchLearner` |
|---|---|---|
| North | 1.677 ± 0.007 | 1.671 ± 0.006 |
| South | 1.385 ± 0.007 | 1.376 ± 0.008 |
| Island | 1.696 ± 0.014 | 1.697 ± 0.011 |

Two single clusters can differ by more than 0.02. The first test gave the same text to one client of each kind, with 12 texts a dialect. After 5 rounds each dialect was still in three groups; the cause was not isolated.
The test now has the example's devices, half of each kind, and compares the learners' signatures and trained weights directly.
