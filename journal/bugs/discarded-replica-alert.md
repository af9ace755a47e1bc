# No alert reported a discarded replica

**Found by** an independent tester (a model), as a lead.

**Symptom.** A node that discarded a damaged store rejoined without any alert.

**Cause.** No rule used the counter.

**Fix.** `AcflReplicaDiscarded` fires for an hour. It also covers a discard at a start, before the first scrape, which `increase` cannot see.

**Test.** A case in `alerts_test.yml`, on synthetic series.

**Cost.** None.
