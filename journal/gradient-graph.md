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

The exporter's cost is its versions and its speed. An export takes 7 to 56 s of CPU time, mostly for symbolic shapes.
The exporter of PyTorch 2.13 needs `onnx_ir.schemas` (0.1.16) and onnxscript's `torch_2_11` module (0.6), and conda-forge had 0.1.12 and 0.5.6.
Moving the whole suite to 2.10 left the current version untested, so only the export tests run there, in a second environment.
As an experiment, 2.13 with both modules aliased to their predecessors passed all 17 tests of `test_graph_export.py`. That patches private modules, so the library does not do it.
The versions that the `export` extra requires were read from those projects' release tags, and have not been run.

PyTorch 2.10 does not show `torch.autograd.backward` to a `TorchFunctionMode`. Wrapping that function would miss a name that was imported earlier, so the Flower adapter now intercepts the autograd engine in every version.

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

Two single clusters can differ by more than 0.02, also with one learner. With 12 more clusters for each, the largest difference among the dialects was:

| Pairs of 22 clusters each | Above 0.02 | Median | Maximum |
|---|---|---|---|
| `TorchLearner` and itself | 97 of 231 | 0.018 | 0.055 |
| `GraphLearner` and itself | 37 of 231 | 0.015 | 0.044 |
| One of each | 193 of 484 | 0.018 | 0.059 |

The means of `GraphLearner` were higher by 0.004 ± 0.002, 0.007 ± 0.002 and 0.000 ± 0.004 (standard errors), and in the 12 new clusters alone by 0.002 ± 0.003, 0.004 ± 0.003 and 0.000 ± 0.006.
So a bias of about 0.005 is not excluded.

## Clients with the same data

The first group test gave each of 12 texts a dialect to one client of each kind, and the dialects ended in several groups. The learners were not the cause: two `GraphLearner` clients for each text failed too.
The reviewer predicted each client's side from all other clients, its copy included, so any partition that kept copies together looked almost perfect. One dialect was split with a separation of 80.
The design effect only widens the error of that separation, and cannot undo such a bias.

Copies are now held out together, by the exact formula for a block of the precision matrix, and count once in the design effect. A cohort without copies has the same scores as before.

| Clients for each text | Groups for 3 dialects after 10 to 12 rounds, before | After |
|---|---|---|
| 1 | 3, 3 | Not run |
| 2, one of each kind | 6 | 3, 3 |
| 2 with `GraphLearner` | 8 | 3 |
| 3 with `GraphLearner` | Not run | 3 |

Dropping the copies was rejected without a run, since a community of identical clients would shrink to one. For the same reason four or more copies are not held out together, and still cause false splits.
Clients whose data only overlaps were not tested.
