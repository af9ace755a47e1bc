# Beyond 16 locales in a group, a further one was never counted

**Found by** the independent tester `boundaries` (a model). Release 0.4.0 has it too.

**Symptom.** 200 Catalan clients joined a Spanish group with 20 regions. Theirs was its largest locale, but was not listed, and a Catalan device without data got the English model. `unhinted_share` was 0.4, although every update had a hint.

**Cause.** A further locale replaced the smallest count and started at 0, so all but the first 15 replaced each other in one slot. Their mass counted as unhinted.

**Fix.** The new count inherits the rank of the one that it replaces, as in the Space-Saving algorithm. No locale with over 1/48 of a group's hinted mass is then replaced. The inherited mass belongs to no locale, and is not unhinted.
The limit rose from 16 to 64: in 16 slots, 20 equally large regions would all replace each other before they have 20 clients.

**Regression.** The independent tester `clusters` (a model) found that the inherited ranks of 250 rare locales replaced a group's second largest, of 1%. The 16 largest counts are therefore never replaced, as the 15 largest were before (`TestManyRareLocalesDoNotReplaceOneOfTheLargest`).

**Cost.** A group's counts take up to about 12 KB instead of 3 KB, if all are undisclosed. Well over 64 equally rare locales in one group are all undisclosed. A node of 0.4.0 ignores the new field, and cuts the list to 16.

**Tests.** `TestLateLocaleIsCountedAmongAnyNumberOfOthers`, which failed with 20 or more other locales, and `TestMergeKeepsTheMassOfReplacedLocales`.
