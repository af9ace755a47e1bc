# The momentum damaged private models

**Found by** independent testers (models), with `ended_private_task_degrades_model.py` and `k30_private_model_oscillates.py`.

**Symptoms.** An ended task's loss rose from 0.04 to 0.9 or more, and its checkpoints were evicted. With every update one window late, the error rose from 0.28 to 0.85.

**Cause.** Each window applied the whole velocity, with or without deltas to correct it, and counted as a new model. A momentum of 0.87 also overshoots if the correction comes a window late.

**Fix.** All three rules read only noisy values.

- A window applies and decays the velocity in proportion to its mass beyond the noise, fully from half of the mean mass. A group that reports nightly so keeps its momentum through the day.
- A window without such mass, whose parent is unchanged, makes no candidate and so no checkpoint. Its sum is still consumed once, with noise.
- The sum has a further integer, the stale mass. A stale delta has a quarter of the weight, so 0.94 of the norm is free for it: 0.245² + 0.1989² + 0.94² = 0.983.
  The momentum falls to 0.3 with the square of the stale deltas' share of the sum. A sum that 0.3.0 stored has no stale mass.

Noise alone exceeds the threshold in about 2% of the empty windows, until the mean mass has decayed. Such a window takes a small step.

**Failed attempt.** At first an empty window also kept the last release's version, so that deltas from the unchanged model counted as fresh. The first late window then had four times the weight, and the second script still showed the bug.

**Tests.** `TestEmptyWindowsKeepPrivateModelsAndCheckpoints` and `TestPrivateModelConvergesIfEveryUpdateIsOneWindowLate` failed before the fix.
`TestWindowSumWithoutAStaleMassIsReleased` covers the upgrade, and `TestPrivateContributionIsWithinItsNorm` now includes stale updates and the new integer.

**Cost.** Losses on day 30 of `benchmarks/privacy -nodes 0 -methods private -clients 500 -epsilon 350 -cohort-stride 1`, one run each. The manual's full-size run was not repeated, and the speed of learning with only stale text updates is not measured.

| | Language | Dialect | Small language | Small dialect |
|---|---|---|---|---|
| `f8c3822` | 3.368 | 3.283 | 3.743 | 3.460 |
| With the fix | 3.370 | 3.284 | 3.730 | 3.460 |
