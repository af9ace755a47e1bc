# After `restore --replace`, the clients that had joined since the backup were never counted

**Found by** the independent tester `console` (a model): `replace_freezes_transition.py` and `replace_loses_sizes.py`.
A successor's groups stayed anchored for good, so every new client trained the largest one. In any task the sizes were wrong for weeks, and with them the default model.

**Cause.** A replacement keeps the live client records, and takes the groups' counts from the backup. The ledger marks only a client's first update as a migration or an arrival, and the backup lacks that update.

**Invariant.** An update is its client's first if the catalog has none of its earlier ones.

**Fix.** In format 6 a client's record has the index of each update that has counted as its first. If replacements have removed them all, the next update counts as the first again.

**A regression of the first fix,** found by the independent tester `outlets` (a model) with `replace_counts_clients_twice.py`: sizes of 90 and 70 became 70 and 90.
It kept only the last such index, although a later replacement can bring the earlier one back. And it read `removed_ranges`, which hold every update if the backup has another history.
So `uncounted_ranges` are separate, and exist only for a backup of the task's own past.

| Rejected | Objection |
|---|---|
| Counting a client again if its *last* update was removed | That counts most clients of the backup twice |
| Recounting from the client table during the restore | It ends the anchoring of a group that has no centroid yet, and needs a rule for each group that returns |

**Cost.** Up to 8 bytes in each client record, in its backups and in an `Accept` of a returning client.

**Left.** A client whose first update preceded the upgrade has no such index.

**Open.** A client that only the backup has counts twice until that fades: `replace_counts_clients_twice.py --later`, and the expected failure `TestClientThatOnlyTheBackupHasIsNotCountedAgain`. It preceded this fix.
With such a backup, a client that only the live task has is not counted, as the independent tester `upgrades` (a model) showed with `replace_omits_live_only_clients.py`. Telling the two apart needs the backup's set of clients.
The former's merged record has a sequence number and no index, but so has one that an early release erased. A backup of another task ID adds no record at all, and its groups have other IDs.

**Test.** `TestClientIsNewOnceAfterAReplacementHasRemovedAllItsUpdates`, in both formats.
