# Removals and flushes timed out on a healthy cluster

**Found** by the independent testers `storage` and `history` (models), on processes of 0.4.0 with 240 and 280 large groups (R2.2).
The tester `review` (a model) derived the false success below from the code.

**Symptom.** `member remove` failed after 2 minutes, and each repetition started again. `epoch flush` failed after 1 minute.

**Cause.** The timeouts dated from when a flush was one epoch. With held updates it takes dozens, and a removal needed up to four flushes,
each with a new target. The Go client gave a flush only its ordinary timeout of one attempt.

**Invariant.** An operator's wait ends for lack of progress, and a repetition continues it.

**Fix.**

- A flush, an erasure and an operation end after 2 minutes without a published epoch.
- A change of the members ends after 2 minutes in which no flushed update is published and no blob is repaired. Epochs alone are no progress there,
  since they continue while a repair fails. The status has that description, and the CLI prints it.
- A removal starts one flush, after the change, whose last epoch is in the ledger. The flush before it is skipped if an inventory of the voters shows that
  each payload survives the loss of half of them, since the flush would only replace those by later ones.
- The removal then returns once the inventory shows that each earlier payload survives the loss of a minority of the new voters. Waiting for the whole flush took
  120 to 170 s with 240 groups. The status still waits for it, since the payloads lack their margin.
- A node with a new disk needs one flush instead of two.
- A restarted node was `repairing` for a whole flush, 45 epochs, since its disk may be an older image. It still requests that flush, but serves as soon as an
  inventory of the voters shows that every held payload survives the loss of a minority. Peers with 0.4.0 do not answer, so it then waits as before.
- A flush that a `restore --replace` has overtaken is refused. It reported success for the dropped updates.

**A regression.** The first version skipped that flush whenever every voter passed the status check. But an update that was acknowledged during an earlier pause
of a node has no spare fragment, so one lost disk during the removal lost it. The independent tester `redundancy` (a model) showed that on processes.
`TestRemovalFirstPublishesUpdatesThatLackSpareFragment` failed with that version.

**Rejected.** Progress as HTTP 102 replies, which would also keep a load balancer from closing the connection. Some clients and proxies take them for the final reply.

**What remains.** The Go client still gives up after 15 minutes without a reply. A node with an empty disk is `repairing` for a whole flush.

**Tests.** `TestOperatorWaitsWhileEpochsArePublished`, `TestRestartedNodeWaitsOnlyForHeldUpdatesThatLackFragments` and `TestFlushFailsIfRestoreDropsItsUpdates` failed without the fix. `TestFlushEndsWithoutProgress` guards the timeout.

**Updates of the wait itself.** The inventory covered only the updates from before the command. If a node was paused when it began, those that arrived during its flush lacked a spare fragment,
and one wiped disk before the command returned lost 7 and 33 of them (the independent tester `backlog`, a model). The leader now takes a second inventory before the change, if all voters are reachable again, and flushes once more if that fails.
The script then passed in the two runs in which the node resumed before the change. In a third, the outage outlasted the change, and 4 updates were lost, as with 0.4.0. [An announcement of the change](voter-change-during-outage-loses-updates.md) has replaced that inventory.
