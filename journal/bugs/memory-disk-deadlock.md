# The tests' in-memory disk could deadlock (K68)

**Found by** the developers.

**Symptom.** `ReuseForWrite` and `CrashClone` in two loops deadlocked within 5 s.

**Cause.** Pebble's `MemFS` takes its read lock twice in the former. Only one test had a workaround.

**Fix.** `storetest.CloneSafeFS` renames and then opens. The simulated clusters of the fault tests and of consensus, `storetest.Disk` and that test use it.

**Test.** `TestCrashDuringReuseForWriteDoesNotDeadlock`.

**Cost.** None.
