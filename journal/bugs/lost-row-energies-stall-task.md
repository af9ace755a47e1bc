# Lost row energies stalled a private task

**Found by** an independent tester (a model).

**Symptom.** No epoch with an update of the group could be planned.

**Cause.** The plan reads the energies before any step.

**Fix.** While a discard is pending, the plan omits unreadable ones, and the step drops them. The scales change the direction of a delta and not its norm, so the sensitivity is the same without them.

**Test.** `TestDiscardEndsStallOfLostRowEnergies`.
