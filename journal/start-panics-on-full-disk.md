# Open: a start can panic if opening a file fails

**Found by** the independent tester `discard` (a model).

**Symptom.** With `ENOSPC` injected into `openat`, 4 of 68 starts panicked in Pebble's file cache, and 3 of 123 starts of 0.3.0. Nothing was discarded or lost.

**Cause.** The failed `pebble.Open` closes its file cache, apparently while a compaction uses it.

**Not fixed.** No fix was tried.

**Test.** None. The panic depends on the scheduling of Pebble's goroutines, and can occur in one of them.
