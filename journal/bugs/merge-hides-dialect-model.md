# A wrong merge took a dialect's model away (R3.6)

**Found by** the independent tester `learning` (a model): `merge_takes_dialect_model.py`. After a merge into its language, a new device of the dialect had an excess loss of 0.488, against 0.005 before and 0.090 for local training.

**Cause.** A head was offered at any similarity from 0.5. A dialect is its language plus an offset, so its similarity to the language's head is about 1, however large the offset is. The child of the next split started by the same rule.

**Fix.** A fold's entry is *current* until the successor's released mass has doubled. While it is, a deciding client is offered it if it covers the client, is nearer than the head, and is not for the same clients by the registry's existing test. The client evaluates the head too.
The child of a split that undoes the fold starts from a current entry. A client without the device rule keeps the head.

**Failed attempt.** The first version offered any nearer entry of another group, which needed no fold. The initial seeds leave almost untrained entries that partition one community, and the gap on `single` rose from 0.0028, 0.0034 and 0.0031 to 0.0068, 0.0091 and 0.0065 (seeds 1 to 3).
With the final rule it is 0.0028, 0.0035 and 0.0030. With seed 1, `dialects` stays at 0.0336, and `languages-topical` goes from 0.0983 to 0.0974. These runs also have the other changes of the offers.

**Remainder.** An entry with a similarity of 0.8 in both directions counts as the same clients. So a dialect within half of its language's distance from the initial model gets its model back only with the split.

**Cost.** A deciding check-in computes up to four more products for each of at most three folds. A client that gets the nearer entry downloads two models.

**Test.** `TestWrongMergeDoesNotTakeDialectModelAway`: the errors were 0.55, 0.74 and 1.11 without the fix, against 0.30 for local training.
The random histories of the registry now accept the fold's entry as a child's head.
