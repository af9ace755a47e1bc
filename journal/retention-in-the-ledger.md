# The ledger decides retention, and the leader seals

## Problem

Six known issues had one cause. What kept a blob alive was spread over four mechanisms in memory: leases for backups, a list of recent
catalogs, a counter of running creations that the leader polled, and a delay after each start. Each forgot its state at a restart, and each
needed a repair of its own, such as fetching a recent model from a peer. Three call sites proposed `Seal` and raced, with pauses so that
a backup could sometimes win. The blobs of a failed epoch attempt stayed until the publication, so 20 crashes filled the reserve for good.

## Design

One rule: a blob is live if a catalog in the ledger refers to it, or its stamp is not settled. The stamp is the version plus an offset that
every creation and every restarted epoch raises. So stamps only rise, any view of any node is a safe fence, and a node that is cut from the
leader collects by a peer's view. A backup or a creation commits a record, which the leader deletes when its process denies holding it.
A flush, an advance or a backup is a request in the ledger, and the leader's driver is the only proposer of `Seal`.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a request reach the driver? | A ledger command | A call to the leader needs retries at each leader change, and an advance must apply once. The command costs a flush one more commit |
| How does a follower get the client table at the seal? | Every replica commits its batch right after `Seal`, and the holder takes a snapshot there | Refusing updates between the request and the seal pauses uploads. Letting the follower propose the leader's seal makes the epoch wait for a slow node |
| When is an attempt's record replaced? | After a failure while some node cannot store blobs | At every attempt, as first planned. An owner could then reuse no step, so one failed owner would repeat the work of all |
| Where is the attempt in the stamp? | An offset in the ledger | Bits of the stamp: a restored version takes 53, and a stalled epoch exceeds 2,048 attempts in about an hour |
| What is retained of a replaced model? | The last three catalogs | A list of model names: the names of a trial's points depend on the engine's state, which the ledger cannot read |
| What bounds a long epoch? | The release budget stops growing at 20 s | A reserve that grows with the epoch cannot be taken back from payloads that are already acknowledged |

The costs: each publication writes the replaced catalog once more, and a backup retains its whole catalog until it ends, not only the unread part.

## Wrong guesses

- I first kept the replaced fragments until the next version, to have no timer at all. `TestReplacedFragmentsAreCollectedWithoutFurtherEpoch`
  failed: a long interval would hold a second copy of every buffer. They are now garbage at once, and a node leaves them to its next collection.
- Counting the measured time at every seal looked simpler. But a replayed trace needs exactly the time of its advances, so a flush within the interval counts none.

## Unknown outcomes

A request that its task's deletion interrupted got `task_not_found`, which promises no effect. Now only a refusal is rewritten.
`TestRefusedWriteHasNoEffect` races five kinds of write with a partition, a backup and the deletion: the earlier code failed 6 of 30 schedules, and this one none.
