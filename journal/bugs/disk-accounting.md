# Rejoined nodes refused uploads, and an empty node exited on a full disk

**Found by** independent testers (models).

| How it showed | Cause | Fix | Test, which failed without it |
|---|---|---|---|
| After two nodes had rejoined, a cluster on 670 MiB disks refused every upload | `CountWALBytes` added file sizes, so the preallocated blocks of the logs were reserved a second time | It counts allocated blocks | `TestPreallocatedLogCountsAsTaken` |
| A node with an empty data directory on a full disk exited | A segment store could not create its directory | The store opens empty, reports no free space, and creates the directory once it can | `TestStoreCreatesItsDirectoryOnceTheDiskHasSpace` |

**Cost.** None was measured; neither fix adds I/O on a disk with space.

**Open.** With short rows and a high `min_release_clients`, the reserve is several times the sizing formula, which omitted the buffers' row sums.
An epoch can really write those sums, so a smaller reserve would risk a stall. Storing fewer would change the release condition; that was not tried.
