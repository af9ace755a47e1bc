# An added member made active groups excess

**Found** by the independent tester `redundancy` (a model), on processes, while checking the refusal of removals that the disks cannot carry.

**Symptom.** From 8 to 9 nodes the limit of groups fell from 24 to 15. Another program's file, which went away again, then retired active dialects in 3 of 4 runs.

**Cause.** A bare majority of an odd number of voters stores a larger code, so their plan exceeds that of the even number before.
A task that lacks its reserve retires the groups beyond the plan of its whole disks.

**Fix.** The groups that a task may keep are the most that any smaller cluster could carry on those disks. An added voter never lowers that number.

**Rejected.** Refusing the addition, as a removal is refused. A cluster with full disks must pass through the odd count to grow.

**Cost.** At the odd count such a task gets no new group, and can accept a lower rate, until the next node is added.

**Test.** `TestAddedVoterMakesNoGroupExcess`. Without the fix, the task could keep 5 of its 8 groups.
