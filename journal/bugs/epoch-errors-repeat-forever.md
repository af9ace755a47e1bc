# An error between seal and publication repeated forever

**Found by** independent testers (models).

**How it showed.** One merge or one release with a non-finite result stalled its task for good. Neither a discard nor a restart helped.

**Cause.** The leader treated every error as transient and repeated the whole epoch. The operator's remedies waited in that same epoch.

**Fix.** Each deterministic error now ends as follows. *Persistent* means that it still occurs 10 s after the first failure.

| Error | End |
|---|---|
| A reply exceeds a frame, or a step exceeds 2 minutes | No longer an error (partial-sum-exceeds-frame.md) |
| An operation has a non-finite result | It is rejected at once |
| An operation cannot read a blob | It is rejected once that is persistent |
| The blobs of the edits cannot be stored, or their `Publish` is refused | The intents are dropped. Once it is persistent, the epoch's operations on groups are rejected; settings, names and discards are kept |
| An intent fails | It is found by bisection and dropped alone |
| A group's step has a non-finite result, or persistently cannot read a blob | The owner sums the group's updates again and only buffers them. Each later epoch tries the release |
| A checkpoint or a former model cannot be read for archiving | It stays as it is, once that is persistent |
| The buffer's sums of squares overflow | They saturate |
| The sum of a group's deltas is non-finite | The epoch stalls until a discard, which drops that group's updates of the epoch as an event |
| A payload is lost | The epoch stalls until a discard, as before |

**What still stalls.**

- A blob that is needed even to buffer or to plan is lost: a buffer, a centroid, the task. That takes the loss of a majority of the disks.
- The release of a private window still fails when `flush --advance` ends the next window (private-window-stalls-epochs.md).
- The ledger refuses the counts of a `Publish` without edits. That is its guard against a bug.

A group whose release keeps failing keeps its share of the epoch's release budget. With the largest models that budget is one release, so the other groups wait until the operator rolls it back.

**Tests.** The five tests of `internal/epoch/failure_test.go` failed with the guards disabled. `TestUnreadableBlobOfOneGroupStopsNoEpoch` timed out without the fix.
`merge_overflow_stalls_epoch.py` was run with 0.3.0 until the stall and with the fix after its restart: the flush then succeeded.

**Cost.** One more scan of each computed vector for non-finite values; its time was not measured. A group whose step is deferred does not count that epoch's loss reports.
An operation can now be rejected after a fault of over 10 s that it would have outlasted.
