# After the replacement by an old backup, groups served candidates without a trial

**Found by** the independent tester `operator` (a model): R3.3.

**Symptom.** After `restore --replace` of a backup of 8 days ago, the groups were `unchecked`, and the served loss rose 3 to 300 times.

**Cause.** The backup moves to the live task time, but a hand-written list moved only five of its stored times. The last report then seemed over a week old. The measurements that veto a merge expired for the same reason.

**Fix.** `grouping.ShiftTimes` walks the schema, and moves every field whose name ends in `_at` or `_since`. The times of checkpoints and stored bases move too. One offset between the groups' time and the task's would have needed a conversion at every reader, and in tickets.

**Cost.** None.

**Tests.** `TestRenumberMovesEveryTime` runs random histories from the time 10^12, so it recognizes a time by its value, whatever its name and wherever it is stored. `TestStoredTimesFollowTheNamingRule` checks the names of the fields that no history sets.
