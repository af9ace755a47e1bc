# A manifest that began after `restore --replace` withdrew nothing

**Found by** the independent tester `handsets` (a model). The publisher started on an empty directory after the restore, and devices of all libraries kept the removed model.

**Cause.** A restore's withdrawals named only the groups in the previous manifest.

**Fix.** They also name every live group, and every group that an event has ended.

**Cost.** About 100 bytes of the manifest for each such group and restore.

**Test.** `TestFirstManifestAfterRestoreWithdrawsEveryEarlierModel`.
