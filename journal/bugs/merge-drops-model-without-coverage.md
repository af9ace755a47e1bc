# A merge drops the model of a group whose clients a spare wins (open)

**Found by** a developer (a model), while repeating [another bug of merges](merge-uncovers-successor.md).

**Symptom.** On one node, after 12 rounds of two communities with 12 and 20 reporting clients, an operator merged the second group into the first.
In 5 of 66 tasks the merged clients' loss rose at once from under 0.01 to the initial model's 0.895.

**Cause.** A spare had won every client of the merged group, whose centroid was therefore still random, with a `CentroidMass` of 0 (logged in one of the five; two more logged the missing coverage).
Such a group's model has no coverage, and a model without one is not retained. A rollback of the merge restores it.

| Attempt | Result |
|---|---|
| Give the model a coverage around the random centroid | It does not cover the group's clients, who get the initial model even before the merge. `TestGroupWhoseClientsASpareWinsServesItsModel` fails |

Only the spare's centroid locates these clients, and the replicated state does not record whose clients a spare has won. A fix needs that, or a reviewer that moves such a group to its clients, which changes the grouping of every new task.

**Test.** `TestMergeRetainsModelOfGroupWhoseClientsASpareWins` is an expected failure.
