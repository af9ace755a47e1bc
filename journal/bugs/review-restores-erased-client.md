# The epoch of an erasure put the client's signature and key back (R5.2)

**Found by** the independent tester `access` (a model): `refit_restores_erased_centroid.py`, in 7 of 9 erasures from groups of 4 clients.

**Cause.** An epoch erases, and then applies the intents of a review that began earlier. A refit carries a centroid, its clients' keys and boundaries, all computed with the erased client.
An operator's split likewise read the reviewer's sample before the next review had removed the client.

**Invariant.** No intent that is applied after an erasure derives from that client's signature, except within the boundary of a group whose centroid is shared.

**Fix.** The leader drops each intent whose centroid names a client that was erased since the review's input. An erasure that resets a centroid raises the group's revision, so the existing rule drops every intent with a boundary of that group.
An operator's split first removes the erased clients from the sample.

**Rejected.** Dropping all intents of a review that overlaps an erasure. A fleet with an erasure in every epoch would then never change its groups.

**Test.** `TestReviewThatPrecedesErasureDoesNotRestoreClient` failed with all three seeds without the fix.
