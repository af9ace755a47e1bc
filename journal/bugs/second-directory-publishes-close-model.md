# A second or an emptied directory published a model close to a public one

**Found by** the developers, as the remainder of [the rollback's leak](rollback-publishes-close-model.md). Release 0.4.0 documented it.

**Cause.** Only the manifest knew which models were public.

**Invariant.** A model becomes public only after the ledger has accepted it: as the group's last public model again, or with contributions that all follow that one.

**Fix.** `PUT /v1/groups/{id}/publication` is that compare-and-set, in format 6. `GET /v1/groups` lists the recorded versions, so a publisher downloads no model that would be refused.
The record is part of the task, so a backup holds it, and a rollback or a replacement leaves it.

| Rejected | Objection |
|---|---|
| The cluster keeps each group's public model, for any directory | One more model of each group on the disks |
| The cluster marks every head with enough further clients, without any record | The next release replaces such a head before a publisher sees it |

**Cost.** One ledger command for each published model, and about 15 bytes a group in the control record. After a lost manifest, or a crash between the record and the manifest, a group that has released since waits for its further clients.
Two publishers of one task share its publications.

**Left.** Publications under 0.4.0, and those after the backup that a new cluster restores, are known only to their manifest.

**Tests.** `TestSecondDirectoryGetsNoModelOfFewFurtherClients` was an expected failure. `TestAllDirectoriesTogetherKeepTheirModelsApart` uses a real node, and `TestModelThatAConcurrentPublisherPrecedesIsWithheld` also covers the list of withheld groups, which lacked a model that was refused after its download.
