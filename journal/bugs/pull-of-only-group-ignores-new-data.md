# The pull of a task's only group ignores new data (open)

**Found by** an independent tester (a model), with `pull_matrix.py new 1 200`. The error rate was 0.30, against 0.22 in local training and 0.10 with loss reports. It is no regression.

**Cause.** `advancePrior` pulls a task's only group toward the initial model by the variance of one release's targets. Unlike the [other pull](initial-pull-stops-learning-from-new-data.md), it does so even if that noise averages out over the rounds.

**Attempt.** A prototype multiplied the pull by the repeating share. The script's error rate fell to 0.11, and the test's error from 0.83 to 0.27.
But augmented data counts as new: in one run each, the loss of `library_pull.py torch_augmented 1` rose from 1.40 to 1.63, near the initial model's 1.65. It was not kept.

**Test.** `TestOnlyGroupLearnsFromNoisyNewData` is an expected failure.
