# Updates from models that a restore discarded had full weight

**Found by** the independent testers `record` and `procedures` (models).

**Symptom.** After a restore under the same name, late updates that were trained from models after the backup damaged the restored model.

**Cause.** Tickets stay valid across a restore. Only a rollback recorded which models it discarded.

**Fix.** The task records the versions between each backup and its restore. An update from such a version gets a millionth of its weight, as after a rollback, unless it was trained from the initial model.
A private task refuses it with `ticket_expired`. The range is the task's and not a group's, since it also covers the groups that were created after the backup.

**Cost.** The rule goes by version, so it also discounts an update whose group had not changed since the backup.
The independent tester `check-storage` (a model) showed that on processes. It is open: `TestUpdateFromUnchangedModelKeepsItsWeightAfterRestore` is an expected failure.

**Tests.** `TestUpdatesFromModelsThatRestoreDiscardedHardlyMoveRestoredModel`, `TestPrivateRestoreKeepsOnlyTicketsOfRestoredModels`.
