# A membership change was rejected after it took effect

**Found by** a review of the code (by a model).

**Symptom.** If the node that forwarded a change was removed meanwhile, the leader's next pass or the retry answered "not a member", although the change was in effect. Shown in a test of the handler.

**Cause.** The sender was checked before the comparison with the current membership.

**Fix.** It is checked only for a request that would change something. The other path to a rejection, the quorum check, [already commits a barrier first](rejected-membership-change-applied.md).

**Test.** `TestEffectiveChangeIsNotRejectedAfterRemovalOfItsSender`.

**Cost.** None.
