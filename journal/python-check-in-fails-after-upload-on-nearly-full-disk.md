# Python check-ins fail after an upload on a nearly full disk

**Found by** the independent tester `files` (a model).

**Symptom.** With 20 to 24 KiB free, one upload succeeds and check-ins then fail, also after a restart. Earlier versions fail there too.

**Status.** Open, and without a test.
