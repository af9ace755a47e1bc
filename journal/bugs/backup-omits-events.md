# A backup could omit events after its node reopened the store

**Found by** an independent tester (a model), as a lead from reading. It was shown on the ledger alone, not on processes.

**Cause.** A replica that reopens its store after a full disk returns to the last synced state. A backup then read its events from a snapshot that was older than its catalog, and a scan that ended early was no error.
`task create --from` and the list of events had the same fault.

**Fix.** The scan of events fails unless it reaches the view's last one. A backup and an inheritance take a linearizable snapshot, so they wait instead.

**Test.** `TestScanEventsFailsOnStoreThatIsOlderThanView`.
