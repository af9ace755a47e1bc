# Python check-ins fail after an upload on a nearly full disk

**Found by** an independent tester (a model).

**Symptom.** With 20 to 24 KiB free, one upload succeeds and check-ins then fail, also after a restart. Earlier versions fail there too.

**Cause,** from reading. The upload grows the database, whose free pages SQLite keeps. No space remains for the journal of the write that raises the version floor.
Go and Java also fail a check-in whose floor they cannot store.

**Status.** Open. A model whose version is not durable could be followed by an older one after a restart (C06), so the error cannot be ignored.
A permanent reserve in all three libraries would fix it unless another process takes the freed space. It was not built.

**Tests.** The expected failures `test_check_in_with_empty_outbox_succeeds_on_full_disk` and, for Java, `checkInSucceedsIfVersionFloorCannotBeWritten`. Both simulate the failed write.
