# A stream of operations starved a follower's backup

**Found by** the independent tester `history` (a model), from the code.

**Symptom.** In a simulated cluster with a link delay of 10 ms and an operation every 13 ms, a follower's backup did not finish in 19 s.
On real processes over loopback, 1 to 16 loops of operations did not show it: each backup took under 0.2 s.

**Cause.** A backup needs a seal of its own. With an operation pending, the leader sealed directly after a publication, before any follower had applied that.

**Fix.** Every eighth epoch stays open for the duration of the last attempt, which includes several round trips, unless the interval ends or another node seals it first.

**Test.** `TestBackupFinishesUnderLoopOfOperations` fails without the fix.

**Cost.** Consecutive operations take up to an eighth longer.

**Limit.** A follower that lags by more than that pause can still lose each seal.
