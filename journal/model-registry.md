# Served models are immutable entries

## Problem

The server guessed which model suits a device, and kept that guess in mutable groups: pins, retained models, coverage thresholds, substitutes, trailing flags and comparisons.
About 25 known issues came from them. A merge, a timeout or a rollback changed or lost a served model, and a rollback inferred history from centroid distances.
Two tests needed opposite replies to the same unrelated signature, so no rule of the server could pass both. Only the device can tell those cases apart.

## Decision

A served model is an immutable entry, a group points to its head, and one pure function selects the offer. The device decides what it deploys.
`learn/engine` and `learn/check` had 5,326 lines; with `learn/registry` they had 4,737 after this change and the removal of the format inferences.

| Question | Options | Choice |
|---|---|---|
| Where entries are stored | A list in the catalog, which the leader merges in each epoch; or by value in the seeds' records | By value. Steps stay independent, and the ledger, backups and garbage collection see only more digests. Immutability makes the copies equal |
| An entry's ID | Group and version; a counter for each group; group, version and an index | The last. One epoch can publish twice for a group, by its step and a merge, and a counter repeats after a restore |
| P3 for entries | A record for each client; a token | A token, which keeps only the groups that still have an earlier entry, and so is usually empty. A client without one gets only a group's latest entry |
| A child that shares a withdrawn head | Leave it; roll it back too | Roll it back. It has no checkpoint, so the operator could only have retired it |
| The reviewer's measured gain | Scheduled comparisons; the runner-up in every sampled check-in | The second, in batches of 12 reports. No alternative is ever adopted |

## Results

Neural benchmark, 3 nodes, final mean loss and worst rise of any region's hourly loss. The initial seeds are random, so two runs of one seed differ.

| Case | Seed | 0.3.1 | Registry and device rule |
|---|---|---|---|
| Norwegian, LSTM | 1 | 5.071, 0.479 | 5.073, 0.012 |
| Help, transformer, nightly | 1 | 3.708, 0.117 | 3.730, 0.027 |
| | 2 | 3.695, 0.248 | 3.681, 0.030 |
| | 3 | 3.685, 0.094 | 3.685, 0.024 |

Seed 1 ran on the first version of the registry, and seeds 2 and 3 on later ones. In Help's seed 1, Polish gained nothing in its second night and ended 0.15 behind. The cause was not found; it had its own group from the first day, so it was not the start of a child.

In process with seed 1, mean gap and worst rise:

| Workload, reporters | 0.3.1 | Registry, offers deployed | Registry and device rule |
|---|---|---|---|
| `languages`, all | 0.055, 0.252 | 0.055, 0.400 | 0.055, 0.012 |
| `dialects-hard`, all | 0.047, 0.108 | 0.048, 0.097 | 0.047, 0.025 |
| Nightly `dialects`, all | 0.053, 0.046 | 0.053, 0.065 | 0.053, 0.033 |
| Nightly `languages`, none | 0.181, 1.247 | | 0.181, 0.038 |

So the registry alone protects a library of 0.3 somewhat less than pins did. Five wrong merges on `languages` give 0.074 and 0.049.

With 40% reporters, the other clients trained from a head that lags. Giving every sampled client that decides the candidate changed the mean gap from 0.081 to 0.060 on `languages`,
from 0.063 to 0.051 on `dialects-hard`, and from 0.073 to 0.061 on nightly `dialects`. Unsampled clients keep the head, since the candidate is a second download.

## What failed

| Attempt | Failure | Fix |
|---|---|---|
| A later entry supersedes one at whose anchor it has the similarity 0.8 | After a wrong merge the centroid lies halfway between two orthogonal communities, and has the similarity 1 at both. The next release removed both trained entries | The similarity must be mutual. Nightly `languages` is unchanged, at 0.162 |
| Every entry is anchored at its group's centroid | After a drift of all signatures the centroid follows slowly, so the new head covered nobody. Clients that do not decide had the error 1.0 instead of under 0.3 in three tests | An entry has no anchor if most of its voters are nearer to the origin. That also keeps the entry of a group's idle clients. It costs 0.005 on nightly `languages` with seed 1 (0.162 against 0.157); seeds 2 and 3 are not behind 0.3.1 |
| A point must beat the mean difference between offer and head | That difference is 0 for most voters, so one false report would be the only nonzero value and could block every trial (by inspection) | Estimate point minus offer for each vote, and exclude outliers there |
| A fine-tuned model is stored under the head's entry | An independent tester (a model) trained it from a faulty candidate during a pause. The rollback restored that same head, and withdrew nothing | It gets an ID of its own, which follows the group's entries of that version |
| A client without a token always gets its covering head | The same tester moved one from a parent to a new child, whose head is the parent's earlier entry | It gets the parent's latest while that covers it. Barring the head altogether would give a split-off language the initial model |
| The property test counted every vote of a trial | 44 of 1,000 histories failed, because the last votes still await the median latency | The test was wrong. It now uses the votes that the result counts |

Comparisons also let a group return to the initial model after a complete change of its data. Without that start, one liveness test needs 240 epochs instead of 200.
Over 8 seeds its error after 200 was 0.06 to 0.22 before, and is 0.03 to 0.43.

Six of seven planted faults fail the default property test. The seventh, an earlier entry for a client without a token, fails `TestOffer`.

## Departed reporters

A small group's undecided trial waited until four fifths of the last day's reporters had voted, so 4 departed phones of 16 stopped releases for a day.
Forgetting silent reporters would let a few fast false clients become a majority. Instead the trial ends, without a lower quorum, once most voters have reported again and they are more than a fifth of the reporters.
The reproduction on three nodes now releases one round later than without departures.

## P3 for clients that do not decide

An independent tester (a model) saw such a client get a parent's entry, and then an earlier one as the head of a new child. Replacing the head only by a later checked entry that
covers the client left unchecked parents and changed signatures. Now such a client always gets the latest entry of the head's group, or another group's if that does not cover it.
With `--deploy-offers` and seed 1, on `languages` and `dialects-hard`, with all and with no clients reporting, no mean gap, worst rise or worst excess changed in the third decimal.

## Later fixes

- **A merge dropped a head without an anchor**, so new devices got the initial model. A group's latest such entry now stays, and replaces the initial model in offers to devices that decide.
  Choosing among the merged groups' entries by the catalog's version broke the property that an offer depends only on the registry. Letting no spare win from a group without a centroid would make such entries rarer,
  but it changed every trajectory, and `TestTopicsAndSparseFeaturesAddFewGroups` then had 30 groups. That test has about as many with one of five random seeds either way.
- **Slow recovery after held candidates** had another cause than the missing return to the initial model. The damping was still 1,650, that of a converged group, while every trial put the best point 100 to 900 steps ahead.
  Such a trial now also lowers the damping. With seed 1, `dialects` and `languages` have gaps of 0.0354 and 0.0552 (0.0351 and 0.0550 before), and with 40% reporters 0.0432 and 0.0598 (0.0457 and 0.0595). No neural model was run.
