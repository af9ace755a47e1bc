# An idle group kept a hardly trained substitute

**Found by** an independent tester (a model), with `idle_group_keeps_early_pin.py` on 3 nodes. It was a regression of the [idle group's pin](bad-substitutes.md).
Three devices reported early, and their group then only checked in. Its error stayed at 0.65 instead of 0.30 until it was folded after 7 days, and for all 24 days if an operator had pinned the group.

**Cause.** A pin with support became outdated only after 3 days of updates, which an idle group never reaches.

**Fix.** After 3 days of task time without a report in its group, a pin ends if the substitute's mass has doubled. The script's error is 0.30 to 0.32 from day 3, also with `--weekly` and `--pinned`.

**Test.** `TestIdleGroupDoesNotKeepEarlySubstitute`.

**Cost.** After those 3 days, an idle group gets a bad substitute whose mass has doubled, as a group without reports does.

**What remains.** An idle group still keeps a pin whose last vote was a rejection, or whose substitute was merged before the pin ended.
