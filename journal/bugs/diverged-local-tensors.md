# NaN local tensors were stored, and failed every later round

**Found by** an independent tester (a model), with one divergence in a round that had resent the outbox.

**Cause.** Only the upload validated a training, and only its trainable tensors. Go and Java also accepted a diverged model in a round that skipped its upload.

**Fix.** Every round validates its training. Python also validates the local tensors, against the square of `limits.max_absolute_value` since any of them can be a variance. A device that 0.3.0 has stalled with a NaN recovers, by [the rule for stored values](upgrade-discards-local-mask.md). A signature that is not finite is not stored either.

**Cost.** Python computes each delta twice.

**Tests.** The conformance scenario `diverged_round`, and `test_local_tensors.py`.
