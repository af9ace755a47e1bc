# After `restore --replace`, the clients that had joined since the backup were never counted

**Found by** the independent tester `console` (a model): `replace_freezes_transition.py` and `replace_loses_sizes.py`.
A successor's groups stayed anchored for good, so every new client trained the largest one. In any task the sizes were wrong for weeks, and with them the default model.

**Cause.** A replacement keeps the live client records, and takes the groups' counts from the backup. The ledger marks only a client's first update as a migration or an arrival, and the backup lacks that update.

**Invariant.** An update is its client's first if the catalog has none of its earlier ones.

**Fix.** In format 6 a client's record has the index of its first update. If a restore has removed that, the next update counts as the first, and takes its place.

| Rejected | Objection |
|---|---|
| Counting a client again if its *last* update was removed | That counts most clients of the backup twice |
| Recounting from the client table during the restore | It ends the anchoring of a group that has no centroid yet, and needs a rule for each group that returns |

**Cost.** Up to 7 bytes in each client record, in its backups and in an `Accept` of a returning client.

**Left.** A client whose first update preceded the upgrade has no such index. The updates that a backup omits are known only by their number, so about as many new clients can count twice until that fades.

**Test.** `TestClientIsNewOnceAfterAReplacementHasRemovedAllItsUpdates`, in both formats.
