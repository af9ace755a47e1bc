# `restore --replace` returned a client whose erasure the backup's flush had postponed

**Found by** the independent tester `histories` (a model), in 3 of 3 runs without a fault. Postponing erasures for the step limit caused it; 0.4.0 passes.

**Symptom.** After the replacement, every backup again had the erased client's key, and its signature as a centroid.

**Cause.** A seal that holds the client's update moves its `erased_epoch` to the next epoch. The backup of that seal had this record, and groups that still had the client.
The replacement repeated only the erasures whose epochs differed between the two records.

**Invariant.** No record of a backup names an erasure that its groups have not seen.

**Fix.** A backup writes such a record with its own version as the epoch, which differs from the live one for good.

**Failed attempt.** The replacement first repeated each erasure whose epoch followed the backup's version. A plain restore raises the version, so the independent tester `resets` (a model) brought the client back through the backup of a copy.

**Test.** `TestReplaceRepeatsErasuresThatWerePendingInTheBackup` failed before the fix.
