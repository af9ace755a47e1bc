# `restore --replace` returned a client whose erasure the backup's flush had postponed

**Found by** the independent tester `histories` (a model), in 3 of 3 runs without a fault. Postponing erasures for the step limit caused it; 0.4.0 passes.

**Symptom.** After the replacement, every backup again had the erased client's key, and its signature as a centroid.

**Cause.** A seal that holds the client's update moves its `erased_epoch` to the next epoch. The backup of that seal had this record, and groups that still had the client.
The replacement repeated only the erasures whose epochs differed between the two records.

**Fix.** It also repeats each erasure whose epoch follows the backup's version.

**Test.** `TestReplaceRepeatsErasuresThatWerePendingInTheBackup` failed before the fix.
