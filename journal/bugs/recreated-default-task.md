# A default task that was created again blocked its devices

**Found by** the independent tester `handsets` (a model): `recreated_cluster_blocks_devices.py`.

**How it showed.** After a cluster was rebuilt without a restore, every round of all four libraries failed with `model version 5 is below version 410`, and `select_model` kept the old cluster's model.

**Cause.** A device binds its highest version to the task's ID. The default task's ID was the digest of its definition, while its versions restart at 1.

**Fix.** Every new task gets a random ID, as named ones did, and a restore under the same name keeps it. Existing tasks keep theirs.
A cluster that still has a node of 0.4.0 uses the digest, because that release derives the default task's ID from the definition.

**What that broke.** `restore --replace` took a backup's blocks only together with its sequence numbers, that is, only for the same ID. So it lost them in a rebuilt cluster, as it always had for a named task. It now adds the blocks of any backup.

**Cost.** A default task that is created again and then replaced by a backup has a new ID, so devices download the reference again. A plain restore into the empty cluster avoids that.

**Tests.** `TestDefaultTaskKeepsItsIDOnlyThroughRestore` failed without the fix. `TestReplaceTakesTheBackupOfAnotherCluster` now covers both an equal and another ID.
