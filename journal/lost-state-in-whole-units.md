# Lost state is recovered in whole units

**Problem.** Release 0.3.1 repaired twelve kinds of vector, each in its own way, in the middle of an epoch that was already planned.
A discard needed only a majority, so it *marked* the groups whose last copy an absent voter might hold. Six known issues came from the
combinations: intact updates were dropped with a lost buffer, estimated row sums shrank a release, a marked group made each epoch take 13 s,
and another group could copy a lost model during the discard.

## Options

| Option | Result |
|---|---|
| Keep the repairs in the owners' steps, but for whole units | Not built. The plan has already counted the lost buffer's clients, so `Batch.ExcludeSums` stays, and the other groups still step from a state with lost models |
| **The discard names the lost digests, and every node recovers before it plans** | Chosen. Recovery is a pure function, and the epoch after it is an ordinary one. The requests of an epoch carry the number of discards, so that a lagging node cannot add sums of the earlier plan |
| Reset a lost learner by the same command, which the leader submits | Not built. The leader does not know which step has read which blob. The owner has the error, so it asks a majority and resets the learner in the step that it defers |
| Find the lost blobs by reading all of them, as before | Not built: one node now does it within one request. The voters' inventories select the few to read. A corrupt copy that nobody has read is missed until the scrub, and needs a second discard |

The buffer became one blob in the catalog's encoder, as ranges with their old names, and not in the engine. An erasure or a merge deletes the
statistics without reading anything, and the encoder then writes the remainder anew.

Sketches are in that blob too, so backups now hold them, and an erasure sets one client's to zero. The slot keeps two numbers: a norm that bounds its own
share, and an estimate of its part of the total. With the bound for both, three erasures gave another client 41% to 46% of a release. With the estimate,
a dominant client that was erased three times kept its full weight and blocked the release, until the slot with the largest bound lost its exemption from the reduced weight.

## Costs

- A discard waits for every voter, or for its removal. A cut link can require another endpoint.
- The loss of row sums alone used to keep the buffer's updates. It can no longer occur, except in data that is lost before the migration.
- A private group whose closed window awaits its release writes both windows in each epoch with an update, so its disk reserve has 4 model sizes instead of 3.
- An entry whose coverage alone is lost is withdrawn, although its parameters survive as the candidate. In one test the error of the offer rose from 0.37 to 0.97 until the next release.
- A checkpoint with a lost centroid is dropped, where it used to get a random one.

## What failed

- The first design kept `discard EPOCH` valid for that epoch only. A lost blob of an idle group stalls nothing, so the epoch is gone before an operator has typed its number. The lost blobs now apply to whichever epoch is next.
- The ledger required outcomes for a prefix of the pending operations, so a discard could not pass a rollback that waited for the same blob.
- Counting unsketched deltas as parallel for their own client and as orthogonal in the total should have bounded a client's share in a buffer of 0.3.0. That buffer was then not releasable after 60 epochs, so the change was undone.
