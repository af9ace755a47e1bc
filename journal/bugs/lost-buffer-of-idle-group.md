# An idle group's lost buffer could not be discarded

**Found by** an independent tester (a model).

**Symptom.** The discard was rejected, and every backup failed.

**Cause.** Only a failed step marked a buffer, and a step without updates does not read it.

**Fix.** While a discard is pending, the step of a group without updates checks its buffer too. There is still no alarm.

**Test.** `TestDiscardRemovesLostBufferOfIdleGroup`.
