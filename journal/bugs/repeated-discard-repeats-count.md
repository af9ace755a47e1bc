# A repeated discard reported its count again

**Found by** an independent tester (a model).

**Symptom.** A discard that was repeated after timeouts gave up to 6 events of one version. Their sum was 545 for 359 discarded updates.

**Cause.** Each pending discard added an event with the epoch's whole count.

**Fix.** All discards of an epoch get the event of the first.

**Test.** `TestRepeatedDiscardHasOneEvent`.
