# A lost velocity kept a private window unreleased

**Found by** an independent tester (a model).

**Symptom.** The alarm stayed, and the discard was rejected.

**Cause.** A discard checked only the windows' sums.

**Fix.** It drops the velocity, which restarts at zero. The velocity is computed from noisy sums, and the window is still released once, with its full noise.

**Test.** `TestDiscardReleasesWindowAfterLossOfVelocity`.
