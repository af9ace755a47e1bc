# Five ways in which a rollback or a split does not undo a merge (open)

**Found by** the independent tester `remnants` (a model), each in at least 3 runs on three node processes. The losses are the excess of a quadratic loss; local training has 0.09.
No fix was attempted. The causes and the proposals are the tester's, from reading. The expected failures are in `engine/incomplete_undo_test.go`.

| Symptom | In 0.4.0 | Cause | Proposal |
|---|---|---|---|
| A rollback past a merge that a split has undone returns the dialect again, pinned. It takes all clients of the live group, which then ends with its name | Yes | `restoreFoldedGroups` does not ask whether the fold was undone | Mark the fold in `splitGroup`, and skip it |
| A rollback to the first checkpoint leaves one community in 6 to 22 pinned groups | 3 or 4 groups | Every later fold is now kept, those of the initial seeds too | Pin only a group that was distinct, or that an operator merged |
| A child that released from a faulty parent and was merged back returns with the fault, and has no checkpoint | Yes | Only an inherited head is replaced | Withdraw the entries of a folded group that was split off after the checkpoint |
| After merge, split, merge and split, the dialect starts from the language's model (0.004 to 0.50) | Yes | `hasCurrentEntry` requires that the folded group published its head | Accept any head that the successor did not publish |
| After 60 clients are merged into a group of 40, the split leaves them the other side's head (0.485 against 0.002) | Yes | The child is the successor's side, so no undoing is recognized | Make the folded side the child |
