# Updates from models that a restore discarded had full weight

**Found by** independent testers (models).

**Symptom.** After a restore under the same name, late updates that were trained from models after the backup damaged the restored model.

**Cause.** Tickets stay valid across a restore. Only a rollback recorded which models it discarded.

**Fix.** The task records the versions between each backup and its restore. An update from such a version gets a millionth of its weight, as after a rollback, unless it was trained from the initial model.
A private task refuses it with `ticket_expired`. The range is the task's and not a group's, since it also covers the groups that were created after the backup.

**Second symptom.** The rule went by the version of the check-in, so it also discounted an update whose group had not changed since the backup.
An independent tester (a model) showed that on processes.

**Second fix.** A ticket also holds the number of versions for which its model has not changed. If a restore discarded the version of the check-in,
the ingress records the model's first version as the base. The ticket's mass cannot identify a model: a substitute's is always 0.

**Cost.** Such a ticket has a new kind and 8 more bytes, and is issued only once the ledger has format 4. The rule still goes by the check-in
for a ticket of release 0.3.0, for a substitute whose group has ended, and in a private task, which refuses the update before acknowledging it.

**Tests.** `TestUpdatesFromModelsThatRestoreDiscardedHardlyMoveRestoredModel`, `TestPrivateRestoreKeepsOnlyTicketsOfRestoredModels`,
`TestUpdateFromUnchangedModelKeepsItsWeightAfterRestore`, `TestUpdateFromModelThatChangedBetweenBackupAndCheckInIsDiscounted`.
