# What a destination knows about its tasks

**Problem.** A destination was only the directories that happened to be in it. Nothing said which tasks should be there, or which backups belong together. So a restore could not tell a deleted task from a live one, a verification could not miss what had disappeared, and `--keep` counted the backups of any task with the same name.

**Invariants.**

1. A backup is deleted only by `--keep`, and only if that many later backups of the same task exist.
2. `backups --verify` and `restore` use one reading of the destination, `repository.ReadContents`. So the first passes only if the second has a backup for every live task.

| Question | Options | Choice |
|---|---|---|
| Which backups belong together? | The task's ID; a rising version; a random ID of the creation | The default task's ID is a digest of its model, so a new cluster with the same model repeats it, and its schedule would have pruned the lost cluster's backups within a week. Its versions overtake the old ones too. `Task.origin_id` is random, and a restore keeps it. |
| Which tasks are live? | One list for each command, pruned like backups; a tombstone in each directory; one replaced list | A tombstone cannot report a directory that is gone. Lists would need IDs that are ordered across tasks. One list, `acfl.inventory`, needs neither, since an entry holds the IDs that it knew and says nothing about later backups. An outdated list is therefore safe. |
| Who can declare a task deleted? | Any cluster; the one that had it | A new cluster's schedule can run between two restores. So the cluster [names the tasks that it has deleted](bugs/deleted-task-returns-in-restore.md). At first the entry had a cluster ID instead. |
| Is a manifest without its marker a backup? | Never, and the verification fails; delete manifests first; if its objects exist | An interrupted deletion, and a pruned run that finishes late, leave such a manifest in correct operation. Deleting the manifest first would make a lost manifest look like a deletion. So it is a backup if its objects exist. It pins them, but is not reused or counted. |
| When is a full destination pruned? | Before every backup; after a refused write | After a refused write, so a run that fails for another reason deletes nothing. The kept backups are read in full first, since no new one vouches for the task. Unfinished runs are deleted too: they fill the last of the space. |

**A wrong idea.** A run that finds its marker gone could delete its own manifest. But another command may already have counted that backup and deleted the earlier ones, which would leave none.

**Limits.** A destination that only 0.4.0 has written has no inventory: `--all-tasks` restores all its tasks, those with the latest backups first. A task that was deleted under 0.4.0 never counts as deleted ([bug](bugs/inventory-forgets-losses-and-invents-deletions.md)).
