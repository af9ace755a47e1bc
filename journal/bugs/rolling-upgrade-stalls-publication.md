# A rolling upgrade from 0.3.0 stopped publication

**Found by** an independent tester (a model), before the release.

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

With a full disk, or unable to dial, it took no leadership, and the upgraded majority offered it for ever (the same tester). A sealed epoch then made every node refuse uploads.

### Failed attempts: a timeout

Each attempt let an upgraded majority publish although nodes of 0.3.0 still ran. Independent testers (models) broke each.

| Attempt | Failure |
|---|---|
| 30 offers to the last node | Two impaired nodes stalled as before |
| 180 offers to several | Nodes with slow disks accepted each offer and returned the leadership, and the count began again |
| 15 s or 90 s without a publication | With an `epoch_interval` of 2 minutes, healthy nodes were stopped in 5 of 9 runs |
| The same plus the interval | A flush waited for the interval. Nodes that published every 50 s caused refused uploads for ever |
| The same from a sealed epoch | An outage of 17 s stopped the healthy last node. An operation started no timeout, and each task waited for its own |

All of them broke the promise that a node can go back until the last node of 0.3.0 stops. No timeout can keep it, since the first publication is irreversible.

### Fix

- The gate stays closed while a voter of 0.3.0 is available. The operator, who is upgrading the nodes anyway, decides when to stop it.
- Until a task has format 4, a stalled epoch does not make an upgraded node refuse uploads. The limit of an epoch's updates and the disk reserve still apply.
  `TestImpairedEarlierVoterPreventsNeitherUploadsNorDowngrade` covers both, and replaces the tests that required a timeout.
- A tester showed that a pause of 1.5 s counted as a stop. An unavailable voter now gets 15 s, counted in consecutive polls of one leader that has a majority
  (`TestGateStaysClosedDuringShortPauseOfLastEarlierVoter`, `TestOutageBeforeFirstOfferDoesNotOpenGate`).
- The first publication of any task opens every task's gate (`TestPublicationOfOneTaskOpensGatesOfAllTasks`).
- Raft drops proposals while an offer is pending, so repeated offers are 4 s apart (`TestRefusedOffersLeaveMostTimeForProposals`).

On real processes, two nodes of 0.3.0 among five had fsyncs of 2 s for 70 s. Before the fix, 532 uploads succeeded and 384 were refused; after it, 1,237 and none.
With one slow node of three, both others went back to 0.3.0 after 70 s. Every receipt was applied once. The scripts of the pause and of the outage pass.

**Cost.** While the remaining nodes of 0.3.0 cannot publish, models do not change and operations wait until the operator acts. An upload can wait 1 s for an offer, and a task refuses uploads
once its open epoch holds 262,144. If a voter stays down, the first epoch of this release waits for 15 s of one leadership. A longer pause cannot be told from a lost machine, and counts as a stop.

## Two ways around the gate

**Found by** an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The last node of 0.3.0 returned from a pause of 22 s, and a second node went back. The next epoch stopped both | A leader passed the gate once | It waits again before a publication if an earlier voter answers | `TestGateClosesAgainIfEarlierVoterReturnsBeforeFirstEpoch` |
| `task create` during a pause of 5 s ended the upgrade | Its check ignored silent voters | It and a restore give them the gate's 15 s | `TestTaskCreationWaitsForAbsentVoterDuringUpgrade` |

A last node of 0.3.0 that restarts with an empty disk counts as stopped, since it cannot lead. Three of that tester's seven mutations of the gate passed its tests, so it has two more.

[A later fix](upgrade-gate-misses-return.md) makes the leader wait before every attempt.
