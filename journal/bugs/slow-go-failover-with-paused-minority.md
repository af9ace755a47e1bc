# A Go client failed over slowly from several paused nodes

**Found by** an independent tester (a model), as a regression that was never released.

**Symptom.** With 5 of 12 nodes paused, the slowest check-in took 13.6 s instead of 5.7 to 7.7 s.

**Cause.** The [repetition of lost probes](two-lost-probes-restart-upload.md) counted probes of other paused nodes as the attempt's duration, and each reset its deadline.

**Fix.** The repetition is reverted. Not tried: computing the duration once, and probing only the node that passed.

**Cost.** Two lost probes restart an upload again.

**Test.** Only the tester's script, which pauses real nodes, measures the delay.
