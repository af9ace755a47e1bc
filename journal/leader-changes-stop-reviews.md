# Frequent leader changes stop the reviewer

**Found by** the independent tester `tester-operator` (a model), as a lead.

**Symptom.** While the leader changed every 5 s, no initial seed was retired, and runs ended with 77 to 96 groups for 4 communities. The retirements followed 25 s after the last change.

**Cause.** A review starts after a leader's publication, and only that leader's next epoch applies its intents. A leader that publishes one epoch therefore changes no group.

**Open.** No fix was attempted. A new leader could review the restored samples before its first epoch.
Expected failure: `TestUnusedSeedsRetireIfEachLeaderPublishesOneEpoch`, in which 8 of 8 groups remain, and 1 if each leader publishes three epochs.
