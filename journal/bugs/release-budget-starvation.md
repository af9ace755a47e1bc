# A group that cannot release took the release budget

**Found by** an independent tester (a model), with `small_group_starves_releases.py`.

With a budget of one release an epoch, a group of one busy client was planned in every epoch, and another group's updates stayed buffered.
Groups were ordered by the last change of their candidate. A prediction that is not followed changes nothing, and neither does a release that is withheld or fails.

**Fix.** A group also records when it was last planned. Test: `TestGroupThatCannotReleaseLeavesBudgetToOthers`. There is no cost.
