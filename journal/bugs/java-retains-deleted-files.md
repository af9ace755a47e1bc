# A long-lived JVM filled its disk with deleted files

**Found by** the independent tester `devices` (a model): `java_keeps_disk_space_of_deleted_files.py`. 25 MB of state occupied up to 202 MB, and on a disk of 60 MB 22 of 30 rounds could not deploy their offer.

**Cause.** The library maps its files, and Java unmaps a buffer only in a garbage collection, which a large heap rarely needs.

**Fix.** A check-in or a selection requests a collection if the disk has less than four times the size of the state free.

| Rejected | Objection |
|---|---|
| Truncating a replaced file | The application can still hold a model that maps it, and would crash |
| A collection in every round | It pauses an application that has ample disk space |
| A collection after a failed write | The unmapping is asynchronous, and each write would need a retry |

**Test.** `replacedFileIsUnmappedIfTheDiskIsNearlyFull`.
