# Two merges in quick succession left a community without a group

**Found by** a model that repeated [operator merges in quick succession](status-of-recorded-bugs.md#merges-in-quick-succession-k40). In 1 of 5 runs a community stayed merged, with an error of 1.04.

**Symptom.** An operator merges two unrelated groups, and in the next epoch two others, of which one has at least 96 sampled clients. The first pair is never split again: 4 of 4 runs on 3 nodes.
With three epochs between the merges, both pairs are split within one. That the original run had this cause is likely, but its data is gone.

**Cause.** A split has a boundary against each well-sampled neighbor, and the engine drops it if one of those has changed since the review. The reviewer searched the parent again only after
its own revision or its sample had changed. Clients that repeat their signatures change neither.

**Fix.** The reviewer records the revisions of a proposed split's neighbors, and searches the parent again once one differs. All 3 runs then end with a group for each community.
In process, with 10 random merges among 6 communities and intents applied an epoch late, 6 of 40 runs ended with a merged community before, and none now.

**Cost.** One search for each split that is dropped in this way.

**Rejected.** Searching again after any split that was not applied. One that fails on a lost blob would then be tried in every epoch.

**Not changed.** A pair test is due again if its nearest neighbor changes, but not if another does. A dropped merge then leaves a redundant group until its sample changes.

**Wrong guess.** The first script had no group of 96 clients, so its split had no neighbor, and it passed.

**Test.** `TestSplitThatOperatorMergeOutdatesIsProposedAgain` fails without the fix.
