# Each release of a large private model was cancelled once

**Found by** the independent tester `boundaries` (a model), with the largest model. Release 0.4.0 did the same. The epoch took 26 s, and on two cores it raised the stall alarm.

**Cause.** The owners' timeout grows with an epoch's updates, but a window is released in the next epoch, which can have none. The exact noise takes about 250 ns for each parameter, on one core, and reports no progress.

**Fix.** An epoch that releases a private model adds a microsecond for each parameter to that timeout.
Reporting progress from the noise would not have sufficed: owners without a release finish at once, so the others would count as stragglers. A backup fixes the noise's stream, so it cannot be split among cores.

**Cost.** In such an epoch, an owner that hangs but answers its pings is replaced that much later: 6 s at 6.4 million parameters.

**Left.** A core that needs over 30 s for one group's noise still raises the alarm, and uploads are refused: `TestSlowNoiseRefusesNoUpload` is an expected failure.

**Test.** `TestNoiseOfLargePrivateModelFailsNoAttempt`. Its first version slept for 6 s, and passed without the fix: a call is suspect only after the whole timeout of 10 s.
