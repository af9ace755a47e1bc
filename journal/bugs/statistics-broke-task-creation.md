# A BatchNorm model's task file no longer created a private or an existing task

**Found by** the developers (models), in a review of the upgrade steps.

**Symptom.** A program of 0.3.0 that calls `acfl.torch.encode_task` got `task_conflict` for the task that it had created, and `invalid_metadata` with `--privacy-clip-norm`.

**Cause.** The [fix for devices without data](deployed-running-statistics.md) made the running statistics trainable in the file, but only the cluster knows whether the task is private or exists.

**Fix.** The file freezes them, as in 0.3.0, and names them under the metadata key `acfl_shared_statistics`. `ParseNew` removes them from the stored definition's `frozen` unless the task is private,
and accepts either ID for an existing task. `Parse` ignores the key, so replicas of both releases derive the same task. `task create --frozen` discards the key.
A task that the 0.3.0 binary created from its library's file matched the new file, under that binary and after the upgrade.

**Cost.** Creation parses such a file twice. A task that a node of 0.3.0 creates keeps frozen statistics.

**Tests.** `TestSharedStatisticsAreAveragedWhenPossible`, `test_task_matches_existing_one_with_frozen_statistics` and `test_command_line_flag_freezes_statistics`.
