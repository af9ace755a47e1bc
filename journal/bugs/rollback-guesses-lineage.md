# A rollback changed unrelated groups

Found by independent testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An unrelated group got a retired group's model | Any newer group that was relatively near counted as the folded one | It must descend from the rolled-back group by recorded splits. Distance still selects among those, but the centroid must lie within the folded group's radius, and on its side of the fold | `TestRollbackKeepsTheModelOfAnUnrelatedGroup` |
| A second rollback overwrote the group that the first had restored | The same | A restored group has no lineage | `TestStepwiseRollbackRestoresEachMergedGroup` |
| An anchored group lost its transition | Only one of its fields was restored | `RevertTransition` | `TestRollbackOfMergeRestoresTheTransition` |
| The count exceeded `max_groups` | No check | The rollback is refused whole | `TestRollbackBeyondMaxGroupsIsRejected` |
| Updates from the discarded candidate kept their weight | Their tickets precede the checkpoint's version | A checkpoint stores its served mass, and an earlier base with more mass is discarded | `TestRollbackDiscardsTheCandidatesAheadOfTheCheckpoint` |

The script for `max_groups` treats the refusal as an error, so a copy that accepts it replaces it.

**Cost.** A checkpoint of 0.3.0 has no mass, so a rollback to it discards by version only. The lineage is no longer stored: see [rollback-across-upgrade.md](rollback-across-upgrade.md).
