# Marked buffers slowed every epoch while a voter was down

**Found by** an independent tester (a model).

**Symptom.** With 40 marked buffers and a round trip of 60 ms, an upload and a flush took 4 to 12 s instead of 0.6 s.

**Cause.** Each epoch confirmed each loss, although it could remove nothing.

**Fix.** A marked group is checked only if every voter is reachable or a discard is pending. The same script now measures 0.7 s.

**Test.** `TestMarkedBuffersDoNotSlowEpochsWhileVoterIsDown`.
