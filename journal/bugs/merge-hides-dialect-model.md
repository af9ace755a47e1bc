# A wrong merge took a dialect's model away (R3.6)

**Found by** the independent tester `learning` (a model): `merge_takes_dialect_model.py`. After a merge into its language, a new device of the dialect had an excess loss of 0.488, against 0.005 before and 0.090 for local training.

**Cause.** A head was offered at any similarity from 0.5. A dialect is its language plus an offset, so its similarity to the language's head is about 1, however large the offset is. The child of the next split started by the same rule.

**Fix.** A deciding client is offered the nearest covering entry of another group, if that is nearer than the head and not for the same clients by the registry's existing test. It evaluates the head too.
The child of a split that undoes a fold starts from that fold's entry, unless the parent's released mass has doubled since.

**Rejected, by reasoning.** Starting every child from the nearest entry. An initial seed that won a few clients of a dialect and was merged in the first hour leaves an almost untrained entry, which is far worse than the language's head days later.
For the same reason a client without the device rule is not offered the nearer entry.

**Remainder.** An entry with a similarity of 0.8 in both directions counts as the same clients. So a dialect within half of its language's distance from the initial model gets its model back only with the split.

**Cost.** A deciding check-in computes one more product for each entry. A client that gets the nearer entry downloads two models.

**Test.** `TestWrongMergeDoesNotTakeDialectModelAway`: the errors were 0.55, 0.74 and 1.11 without the fix, against 0.30 for local training.
The random histories of the registry now accept the fold's entry as a child's head.
