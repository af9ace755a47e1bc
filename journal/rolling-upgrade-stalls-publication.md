# A rolling upgrade from 0.3.0 stopped publication

**Found by** the independent tester `tester-operator` (a model), before the release.

**Symptom.** Once most voters were upgraded, no epoch was published, and after 30 s every node refused uploads. No receipt was lost.

**Cause.** The nodes of 0.3.0 lead until the last one stops. Their leader excludes a node that refuses its work, unless most nodes do.
The upgrade had been tested only on stored data, and not with processes of 0.3.0.

**Fix.** An upgraded node tells a caller of 0.3.0 that it is not current, which excludes it before that rule applies. The last nodes of 0.3.0 then compute every epoch.

**Test.** `TestNodeIsNoWorkerForEarlierRelease`. The finder's script, with the released binary, passed on 3 and on 5 nodes.

## The last node of 0.3.0 could not be removed

The same tester saw `member remove` run until its timeout: the node must lead while it runs, and a leader cannot be removed. The removal needs epochs, and one
of this release would stop that node while it may still be needed for the quorum. An upgraded node now refuses at once, and names the remedy
(`TestMixedClusterRefusesAFirstCatalog`). The script expects a removal, so it still reports the case.

## An impaired last node of 0.3.0 stopped publication

With a full disk, or unable to dial, it took no leadership, and the upgraded majority offered it for ever (the same tester). After 30 offers, an upgraded majority
now publishes, which stops that node until it is upgraded (`TestGateOpensIfEarlierVoterCannotLead`).
The independent tester `check-second` (a model) showed the same stall with two impaired nodes. Several get 180 offers (`TestGateOpensIfSeveralEarlierVotersCannotLead`).

Counting offers was not enough. The independent tester `operator` (a model) gave two nodes of five slow disks: they accepted each offer and returned the leadership, and the count began again.
The limits are now 15 s and 90 s without a publication, across a node's leaderships (`TestGateOpensIfEarlierVotersReturnLeadershipWithoutPublishing`).
With two full disks, the constant offers also made Raft drop every proposal. Repeated offers are now 4 s apart (`TestRefusedOffersLeaveMostTimeForProposals`).
Both tests fail without their fix, and the tester's script passes with slow and with full disks. The cost: a failed first offer delays an epoch by up to 4 s, and uploads are still refused for part of the 90 s.

That fix caused a bug, which the independent tester `final` (a model) found: with an `epoch_interval` of 2 minutes the period expired although no epoch was due, which stopped healthy nodes in 5 of 9 runs.
The limits now add the interval, with which that tester saw it in 0 of 9 (`TestGateStaysClosedWhileNoEpochIsDue`).
The independent tester `closing` (a model) then showed that a flush waited for that interval too, so a sealed epoch now ends it (`TestOfferTimeoutStartsWhenEpochIsSealed`).

**Open**, from the tester `final`, with no fix attempted:

- A pause of 1.5 s makes the last node of 0.3.0 count as stopped (`TestGateStaysClosedDuringShortPauseOfLastEarlierVoter`).
- Two slow nodes that published every 50 s kept the gate closed (`TestGateOpensIfEarlierVotersPublishTooSeldom`).

From the independent tester `gate` (a model), also with no fix attempted. None lost a receipt.

- The timeout runs without an offer and without a quorum, so an outage of 17 s stopped the healthy last node (`TestOutageBeforeFirstOfferDoesNotOpenGate`). It should count only from the first offer.
- A pending operation does not make an epoch due (`TestPendingOperationMakesEpochDue`). Fixing that first would widen the previous bug.
- With a long interval, tasks that are flushed in series each wait for the timeout, because the loop does not check the format again. It has no test.
  Counting from a sealed epoch caused this, and stays because the former wait was the whole interval.
