# A discard dropped recoverable updates

**Found by** an independent tester (a model).

**How it showed.** A discard was pending while one of seven nodes reached only the leader. 6 to 8 of 20 acknowledged updates were dropped, although every disk was intact.

**Cause.** A worker counted a payload as lost if the nodes that it reached could not rebuild it.

**Fix.** The leader names the voters that it reaches. A worker discards a missing payload only if those are a majority, each of them answers it,
and their fragments do not give the payload (`confirmLoss`, `payload.Store.ConfirmLoss`). Otherwise its step fails, and another node gets the slice.

A discard whose caller has gone still stays pending until its epoch is published, like any operation. It now drops only what a majority cannot rebuild.

**Test.** `TestDiscardKeepsUpdatesThatOnlyTheirWorkerCannotRead` had 1 discarded and 0 applied updates without the fix.
The tester's script needs [the stall of a cut link](cut-or-slow-link-stalls-publication.md), which no longer occurs. An adapted copy stops the ingress and sends the discard without waiting for a stall.

**Cost.** One more fetch from each reachable voter for each payload that is discarded. A reachable voter that cannot answer, such as one of release 0.3.0, delays the discard until it is stopped.
