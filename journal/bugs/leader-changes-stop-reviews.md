# Frequent leader changes stop the reviewer

**Found by** an independent tester (a model), as a lead.

**Symptom.** While the leader changed every 5 s, no initial seed was retired, and runs ended with 77 to 96 groups for 4 communities. The retirements followed 25 s after the last change.

**Cause.** A review starts after a leader's publication, and only that leader's next epoch applies its intents. A leader that publishes one epoch therefore changes no group.

**Fix.** A new leader that has restored the stored samples reviews them during its first epoch, and publishes the intents with it.
The same review already followed a first epoch without updates.

**Test.** `TestUnusedSeedsRetireIfEachLeaderPublishesOneEpoch`. Without the fix 8 of 8 groups remain, and with it 1.
On real processes, with 300 clients of 3 communities and a restart of the leader after each epoch, 16 groups remained without the fix and 3 with it.

**Cost.** That review can delay a leader's first publication by up to 2 s.

**Limit.** A split that needs further clients for its confirmation, and the retirement of a group whose clients are absent, depend on updates that one reviewer has observed.
They still need a leader that publishes at least two epochs, as does a review that takes over 2 s.

**Few clients.** With 60 clients, the 16 groups remained. The warm-up needs 10 updates for each group or 3 for each client, and a restored sample counts each client once.
A sample with three quarters of the task's active clients now stands for all of its applied updates, which the ledger counts. A smaller one waits as before. Test: `TestUnusedSeedsOfFewClientsRetireIfEachLeaderPublishesOneEpoch`.
