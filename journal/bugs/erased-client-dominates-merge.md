# An erased client that returned dominated a merged release

**Found by** the developers (K19), and reproduced by an independent tester (a model) with `k19_erased_client_dominates_release.py`.

A client uploaded, was erased, and sent the same delta to another group. After a merge of the two it had 80% of the release, because its slot and the erased one stayed apart.

**Fix.** A slot records that its client was ever erased. In a fold such a client continues the other buffer's largest erased slot, as it does when it returns to the same group.
Nothing links the erased slot to it before that. Test: `TestErasedClientThatReturnsDoesNotDominateRelease`, for both directions of the merge; its fixture now marks the second update as the ledger does.

**Cost.** If the slot was another erased client's, the release waits for a few more updates.
