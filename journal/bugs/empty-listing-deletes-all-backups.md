# One empty reply to a listing deleted the objects of every backup

**Found by** the independent tester `buckets` (a model): `empty_listing_deletes_all_backups.py`. Release 0.4.0 has it too.

**Symptom.** A gateway answered one listing with status 200 and an HTML page, or a body that ended early. `backup --keep 7` deleted every object, and reported a verified backup.

**Cause.** The S3 library decodes any body without a `ListBucketResult` as an empty page. Without a run, no object had a pin.

**Fix.** A page needs the bucket's name or `IsTruncated`. Either suffices, so that a server may omit a false `IsTruncated`.
Independently of the store, objects are deleted only if their listing of runs has the last backup of the preceding listing, or a later one.

**Tests.** `TestReplyThatIsNoListingFails` and `TestEmptyListingOfRunsDeletesNoObject`.

**A truncated manifest.** The same tester cut one download of a manifest (`cut_manifest_deletes_backup_of_earlier_task.py`). A damaged manifest has no known series, so `--keep` deleted the intact backup of an earlier task.
A manifest now counts as damaged only after two downloads (`TestTruncatedDownloadOfAManifestDeletesNoBackupOfAnotherSeries`). Never deleting one would stop all pruning after a single flipped bit, since its pins are unknown.
