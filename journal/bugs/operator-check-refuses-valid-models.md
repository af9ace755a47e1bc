# The check of exported operators refused ordinary models

**Found by** the independent tester `libraries` (a model). [That check](graph-differs-beyond-example.md) caused all three; 0.4.0 exported these models. Its own tests had only tiny ones.

| Symptom | Cause | Fix |
|---|---|---|
| Any `metrics_function` crashed the export | The exporter folds `full_like` of a parameter into a constant, which has no graph to extract | A constant result is not checked |
| GELU was refused at a width of 128 | Near a zero of the derivative, the tolerance was absolute, while the incoming gradient multiplied the error by up to 50,000 | The absolute tolerance of a derivative scales with that gradient |
| A normalization between two transposes crashed the export | The replay of the trace on real tensors had other strides, which `view` refuses | The replay uses `reshape` |

**Tests.** `test_check_of_the_operators_accepts_models_of_realistic_size`, `test_check_of_the_operators_accepts_a_constant_result`.
