# Open: `select_model` with running statistics, and with a damaged header

**Found by** the independent tester `libraries` (a model). Each has an expected failure.

| Bug | Cause | Why it is open |
|---|---|---|
| In a task that freezes running statistics, a device without data gets trained weights with the initial statistics: a loss of 41 against the initial 0.87. Release 0.4.0 has it too | The manifest does not say which frozen tensors belong to a layer that trains | It needs a new field in the task, the manifest and each library |
| There, a device that evaluates with `TorchLearner` keeps the initial model. In 0.4.0 it took the offer, but the returned arrays lacked its statistics | `select_model` evaluates exactly the published tensors | Its state stores only published files, and would need the device's statistics beside them |
| 33 of 600 bit flips in the state of Python's `select_model` fail every later call; 374 in 0.4.0 | A damaged SQLite header or schema is no checksum error | Such a file looks like another program's or a later release's, which must not be truncated. The error names the file |

**Tests.** `test_published_statistics.py` and `test_state_with_a_damaged_header_is_replaced`.
