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

**Test.** `TestClientIsNewOnceAfterAReplacementHasRemovedAllItsUpdates`, in both formats.

## A backup of another past

Such a backup counted a client twice if only it had the client (`replace_counts_clients_twice.py --later`), and not at all if only the live task had.
The independent tester `upgrades` (a model) showed the latter with `replace_omits_live_only_clients.py`: sizes of 60 and 120 became 123 and 57. The second fix above had caused that.

**Invariant.** After such a backup every client's next update counts as its first, and takes the place of one of the backup's clients while its group has one left (`restored_client_count`).
A size is then the larger of the backup's and of the clients that have reported since, and exact once all have. Such an update is no further migration either.

**An open regression.** So a true first migration can take a new client's place and be lost, as the independent tester `copies` (a model) showed. The transition then lasts until an operator ends it, and the sizes stay wrong.
Counting the migrations from 0 again was built and undone. The independent tester `repairs` (a model) showed that it counted clients twice after an expired transition or a rollback, and that the reviewer then retired a protected group.
Too low a count only protects a group for longer. Untried: keep the backup's count as a floor, and count anew beside it. `TestEachFormerClientMigratesOnceAfterABackupOfAnotherPast` is the expected failure.

| Rejected | Objection |
|---|---|
| Comparing the two sets of clients | The command would carry millions of keys, and a backup of another task ID adds no record |
| Starting the sizes from 0 | The most frequent community would have the default model for hours |
| Reusing `inherited_client_count` | New clients would use up what a later split anticipates |

**Left.** A backup without sizes, which is any of 0.4.0, still starts from an estimate.

**Test.** `TestBackupOfAnotherPastLetsEachClientCountOnce` failed in all three cases before the fix.

## `removed_update_count`

The independent tester `console` (a model) got 38 for 56 after a deletion, the restore of an earlier backup, and a replacement with a later one. 0.4.0 has that too.
The count compared indexes, but a restore continues the backup's indexes as the original task has also done. Whether a backup was of the task's own past was guessed from the sequence numbers.

Each restore now records its accepted count, so a branch and an index identify an update (`backup/history.go`). The task also keeps the ranges that a replacement has brought from other branches.
`TestReplacementCountsTheRemovedUpdatesOfAnyHistory` compares random histories with a model of them; 3 of its 4 failed before the fix.
