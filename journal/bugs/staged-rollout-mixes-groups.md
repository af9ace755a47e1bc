# A staged rollout took a dialect's group

Found by an independent tester (a model).

- **How it showed.** The app reached a large community first. Its 125 clients that had last been in a dialect's group ended that group's anchoring, and the group was merged away.
- **Cause.** Any 96 migrated clients supplied the centroid.
- **Fix.** While at most half of its clients have migrated, a group stays anchored if most of them belong to groups with at least twice its migrated share. A pair test against the nearest such group finds one foreign community, and the distances find a mix of several.
- **Test.** `TestAnchoringWaitsForTheGroupsOwnCommunity`.
- **Second cause.** The script still showed in 1 of 2 runs: the dialect's data had got a new group meanwhile, into which the inherited one was then merged. That merge is now reversed (`TestSecondGroupOfACommunityIsMergedIntoItsInheritedOne`), and 4 of 4 runs pass.
- **Cost.** One more pair test when an anchoring ends. A group that the new model cannot tell from one that is far ahead stays anchored until half of its clients have migrated.
