# A dialect whose split waited trained its idle language's model

**Found by** the independent tester `late` (a model). The [wait for outdated signatures](drifting-community-is-split-from-itself.md) caused it.
20 clients changed to a dialect and reported all day, while the 280 others were idle. The excess loss of those rose from 0.002 to 0.37, against 0.09 for local training.

**Invariant.** A group's model is not trained for long by a part of its clients that the reviewer has already told apart.

**Failed attempt.** The wait ended after 24 consecutive reports of clients that the split had collected. With real nodes the excess loss was still 0.014, 0.036 and 0.150.
A dialect whose clients each report once was not helped at all. No rule serves both cases: until the others report, such a dialect and a drift of the whole community send the same updates, and only the drift may train the head.

**Fix.** Only a split of up to 40 clients waits, and [only while that is harmless](../continuation-of-a-drifting-group.md#what-remains).

**Cost.** A larger community that drifts can lose its ID, as in 0.4.0. As there, the updates before the split train the parent.

**Test.** `TestNewDialectDoesNotTrainItsIdleLanguage`. With the wait, the distance rose from 0.03 to 0.16 in its two cases of gradual arrival.
