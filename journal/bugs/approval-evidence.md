# Approvals served a rejected model, and left it stale

**Found by** independent testers (models), with `approval_serves_rejected_model.py` and `approved_model_counts_as_stale.py`.

| Symptom | Cause | Fix | Test that failed before |
|---|---|---|---|
| An approval without `--force` served a model that trials had found diverged | A candidate of a paused, unchecked group awaited approval, and was the target of each reset, even after the group became checked | The first trial withdraws it | `TestApprovalRejectsAnUncheckedModelThatLaterDiverged` |
| Updates from an approved model lost 96% of their coefficient | An approval did not advance the served mass | A passed trial records its mass, and the approval adopts it | `TestApprovedModelIsNotStale` |

0.3.0 did not record whether a waiting model had a trial, so one that waits during the upgrade is kept. The recorded workloads have no pause, and so show no cost.
