# Concurrent large uploads were all admitted, and all timed out

**Found by** the independent tester `resets` (a model). 0.4.0 has it too.

**How it showed.** 32 clients sent updates of 25.6 MB to four nodes with links of 300 Mbit/s. None of 345 attempts was accepted in 90 s, and none was refused as `overloaded`.

**Cause.** A request counts as at most 8 MiB of load, and only once its body has arrived. So a node replicated eight such bodies at once, while a timeout and a stamp allow for about one.

**Invariant.** For each task, a node replicates at most 64 MiB of large payloads at once, or a single larger one. The limits of the load bound those of up to 1 MiB.

**Fix.** A further upload waits for up to 2 s before it takes its stamp, and is then refused as `overloaded`. The tester's script had 75 accepted, 392 refused and 86 with an unknown outcome.

**Not fixed.** The limit is a constant, so slower links or several tasks can still time out together. The links stayed saturated, and only 3 epochs were published in those 90 s.

**Failed attempt.** At first the limit covered all payloads. The independent tester `bursts` (a model) showed that one upload of 69 MB then made its node refuse 17% of the uploads of 25 KB.

**Cost.** The refusal follows the body, which only a resumable upload need not send again. Bodies above 32 MiB are replicated one at a time.

**Test.** `TestConcurrentLargeUploadsAreAcceptedOrRefused` and `TestSmallPayloadDoesNotWaitForLargeOnes` failed before.
