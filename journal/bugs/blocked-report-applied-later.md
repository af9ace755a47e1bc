# An evaluation report could count after its `client_blocked` refusal

**Found by** an independent tester (a model), as a lead from reading. `blocked_report_applies.py` then showed it on three processes.

**Symptom.** A follower that had not yet received a block proposed a report, heard nothing for 0.6 s, and proposed it again. The operator unblocked the client between the two copies. The client got 403, and the trial counted its report.

**Cause.** The reply was the verdict on one copy. Unlike an [upload](blocked-upload-applied-later.md), a report carries no count of unblocks.

**Fix.** A node that has proposed a report more than once answers a rejection with `outcome_unknown`. That also covers a first copy that was applied, and reached the node in a snapshot. No ledger rule changes.

**Tests.** `TestReportWhoseSecondCopyFollowsUnblockIsNotRefused`, with the control `TestReportWithOneCopyIsRefusedByBlock`.

**Cost.** In that case a client that is still blocked gets its 403 only when it repeats the report.

**Not tried.** A count of unblocks in the report, which needs a new ledger rule.
