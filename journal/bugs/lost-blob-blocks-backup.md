# A lost blob blocked a backup, or failed it without a cause

**Found by** a model, as a backup that did not finish while a checkpoint's coverage was lost.

**Symptom.** It is not specific to a coverage. On three processes without any copy of a buffer, `acfl backup` failed after 61 s with "the file is truncated". If the group had another update, the backup had not ended after 300 s.

**Cause.** A backup retries a read for 60 s, to outlast restarts. By then its status is sent, so only the node's log had the error.
And it waited without a bound for the publication of the running epoch, which the lost blob stalled.

**Fix.** A failed read ends the stream with a frame that holds the error, before the connection is aborted. Its first byte is no protobuf tag, so no release restores it.
The wait for an epoch ends after 4 minutes, with a 503 that has the node's alarms.

On processes, the two cases now fail after 61 s with `blob not found` and its digest, and after 240 s with "epoch 7 is unpublished". After a discard each backup took 0.1 s.
In a simulated cluster, the loss of a merge checkpoint's coverage stalled the epoch, and the backup failed in the second way.

**Cost.** A backup fails if one epoch takes over 4 minutes. The first version bounded all its epochs together, which could have failed a backup under load. A status reports an epoch as stalled after 30 s, and a flush fails after 2 minutes.

**Tests.** `TestBackupNamesLostBlob` and `TestBackupNamesStalledEpoch` fail without the fix.
