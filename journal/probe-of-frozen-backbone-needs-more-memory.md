# The probe of a large backbone needs more memory

**Found by** the independent tester `files` (a model).

**Symptom.** Its peak is 1214 MiB for a backbone of 256 MiB, against 893 MiB in 0.3.0.

**Status.** Open, and without a test.
