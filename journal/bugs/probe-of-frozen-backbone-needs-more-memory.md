# The probe of a large backbone needs more memory

**Found by** an independent tester (a model).

**Symptom.** Its peak is 1214 MiB for a backbone of 256 MiB, against 893 MiB in 0.3.0.

**Status.** A cost, and no bug. [Without any probe](mode-probe-copies-model-four-times.md) the peak is 1,151 MiB, since a round keeps the documented copy that [restores the module after a failure](round-keeps-deployed-model.md).
`test_probe_of_mode_override_needs_at_most_one_copy_of_model` bounds the probe's part.
