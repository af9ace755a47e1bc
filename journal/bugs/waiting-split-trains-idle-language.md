# A dialect whose split waited trained its idle language's model

**Found by** the independent tester `late` (a model). The [wait for outdated signatures](drifting-community-is-split-from-itself.md) caused it.
20 clients changed to a dialect and reported all day, while the 280 others were idle. The excess loss of those rose from 0.002 to 0.37, against 0.09 for local training.

**Invariant.** A group's model is not trained for long by a part of its clients that the reviewer has already told apart.

**Fix.** The wait ends after 24 consecutive reports of clients that the split has already collected, which is the existing sign that no others are expected.

**Only in part.** With real nodes the excess loss is now 0.014, 0.036 and 0.150 in three runs, and 0.022 in the control; 0.4.0 had 0.013.
So the clients can still train the head too far before their 24th report. Removing the wait would end that, and reopen the split of a drifting community.

**Cost.** If a few clients of a drifting community report that often before any other returns, the community is split from itself, as in 0.4.0.
The case in which the idle clients are the smaller side was not examined.

**Test.** `TestDialectWhoseSplitWaitsDoesNotTrainItsIdleLanguage`, whose distance rose from 0.03 to 0.38 without the fix.
