# A start panicked if opening a file failed

**Found by** an independent tester (a model).

**Symptom.** With `ENOSPC` injected into `openat`, 4 of 68 starts panicked in Pebble's file cache, and 3 of 123 starts of 0.3.0. Nothing was discarded or lost.

**Cause.** The flush within `pebble.Open` can start a compaction. If the call then fails, it closes the file cache without waiting for that compaction.
The store's file system already hid every failed write from Pebble, which left one call that could fail there: the last listing of the directory.

**Fix.** A listing that fails records its error, stops the file system and returns no names. `pebble.Open` completes, and the store closes the database and reports that error.

**Cost.** None.

**Test.** `TestOpenReportsFailureToOpenAnyFile` fails each call in turn, and panics without the fix. The finder's script had 2 panics in 42 starts before the fix, and none in 42 after it.
