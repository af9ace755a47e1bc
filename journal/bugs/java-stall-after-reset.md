# A Java upload that stalled after a reset failed over late

**Found by** an independent tester (a model).

**Symptom.** After a reset, a stalled upload of 732 KB moved on after 105 s instead of 45 s.

**Cause.** That attempt [wrote its body in one call](java-refusal-before-body.md), to read a refusal within the body. One call shows no progress.

**Partial fix.** The second attempt only sends `Expect: 100-continue`, and writes chunks. The single write follows only if that attempt's body is reset too. The tester's script now gives 45 s.

**Cost.** If a proxy sends status 100 and then refuses within the body, its reply and `Retry-After` are read in the third attempt instead of the second.

**Left.** A stall after two resets is still detected late. `HttpURLConnection` offers either progress or the reply to a failed write, and a lower timeout would abort a slow upload.
Expected failure: `stalledAttemptAfterTwoResetsEndsAtRequestTimeout`.

**Tests.** `stalledAttemptAfterResetEndsAtRequestTimeout`. `refusalAfterContinueIsFinal` now requires exactly three attempts, instead of bounding them by a retry timeout of 500 ms.
