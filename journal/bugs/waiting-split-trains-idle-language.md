# A dialect whose split waited trained its idle language's model

**Found by** the independent tester `late` (a model). The [wait for outdated signatures](drifting-community-is-split-from-itself.md) caused it.
20 clients changed to a dialect and reported all day, while the 280 others were idle. The excess loss of those rose from 0.002 to 0.37, against 0.09 for local training.

**Invariant.** A group's model is not trained for long by a part of its clients that the reviewer has already told apart.

**Failed attempt.** The wait ended after 24 consecutive reports of clients that the split had collected. With real nodes the excess loss was still 0.014, 0.036 and 0.150.
A dialect whose clients each report once was not helped at all. No rule serves both cases: until the others report, such a dialect and a drift of the whole community send the same updates, and only the drift may train the head.

**Fix.** Only a split of up to 40 clients waits, and [only while that is harmless](../continuation-of-a-drifting-group.md#what-remains).

**Cost.** A larger community that drifts can lose its ID, as in 0.4.0. As there, the updates before the split train the parent.

**Test.** `TestNewDialectDoesNotTrainItsIdleLanguage`. With the wait, the distance rose from 0.03 to 0.16 in its two cases of gradual arrival.

## Frequent clients prolonged the wait

The independent tester `finals` (a model) changed 18 of 40 clients, of which 8 kept reporting. No split came for 18 hours, and the idle side's excess loss rose to 0.38.
The bound on the wait counted the changed clients, so a minority of them could train the model without end. It now counts the group's updates since their change.

**Failed attempts.** Ending the wait once four clients had a previous signature on their new side changed nothing, since a client that repeats its signature has no previous one.
Ending it once four or five had not just changed passed the tester's script, but split a drifting dialect with sparse reports from itself.

**Test.** The tester's script passed 3 of 3. `TestFrequentClientsOfANewDialectDoNotProlongTheWaitOfItsSplit` failed before, at distances of up to 0.61. No tester has tried this change.
