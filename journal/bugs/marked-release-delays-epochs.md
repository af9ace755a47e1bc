# A marked group with a due release delays every epoch (open)

**Found by** an independent tester (a model).

**Symptom.** A group's working model is lost, and a discard runs while a voter is down. If the group's release is due, each epoch takes 13.3 s instead of under 0.1 s while that voter is down.

**Cause.** The release reads the lost model. `advanceSeed` defers that failure only once `defersAnyFailure` is set, after the epoch's earlier attempts have failed, although the mark records the loss.

**No fix was attempted.** `advanceSeed` could defer a marked group's failed step in the first attempt.

**Test.** `TestFirstAttemptDefersFailedReleaseOfMarkedGroup` is an expected failure.
