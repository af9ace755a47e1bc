# The probe of a `train` override took several copies of the model

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** A round with a frozen backbone of 256 MiB had a peak RSS of 1,878 MiB, against 894 MiB in 0.3.0.

**Cause.** Two probes with all frozen weights were alive at once, and a checksum converted a whole tensor to float64.

**Fix.** One probe is alive at a time, its frozen weights of equal shape and type share a storage, and checksums are computed in blocks. The peak is 1,220 MiB, and 1,151 MiB without an override, which includes the round's documented copy.

**Test.** `test_probe_of_mode_override_needs_at_most_one_copy_of_model`.
