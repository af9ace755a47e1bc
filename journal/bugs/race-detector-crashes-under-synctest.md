# The race detector crashed at random (R8.2)

**Found by** a run of `.ci/run` on the released commit: SIGSEGV in `racecall`, in `TestPublicationContinuesDuringLinkFault`.

**Cause.** The toolchain. In Go 1.26.8 `unlockAndRun` (`runtime/time.go`) runs every timer of a `testing/synctest` bubble in the bubble's one race context.
A goroutine that reads an expired timer, or sets one that is already due, runs it itself. Two at once corrupt ThreadSanitizer's state, and the crash can come later, in any call of the detector.
Go 1.27.3 uses the context of the current processor instead.

**Earlier attempts.** [Three call sites were changed](raft-ticker-under-race-detector.md) so that they read no expired timer. That cannot be complete: any `select` on a timer after a simulated delay is such a read, in the standard library and in Pebble too.

**Fix.** `scripts/test-race` sets `GOTOOLCHAIN=go1.27.3`. All other tests still run on the installed Go, so CI now covers both supported versions. No test is skipped or repeated.

**Test.** `TestRaceDetectorSupportsConcurrentExpiredTimers` crashed in 20 of 20 runs with Go 1.26.8 (7 with SIGSEGV, the others in a check of ThreadSanitizer or of the runtime), and in 0 of 20 with 1.27.3.
The original crash itself was not reproduced, so that it had this cause is an inference.

**Cost.** CI downloads a toolchain of 76 MB.
