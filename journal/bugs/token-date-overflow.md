# A token with a huge `nbf` was accepted

**Found by** an independent tester (a model), as a lead.

**Symptom.** A correctly signed token with `nbf` of 1e19 was accepted, and one with that `exp` was refused as expired. `iat` is not checked.

**Cause.** The JWT library converts the number to `int64` and then to `time.Time`, and either step can overflow into the past.

**Fix.** Dates are clamped to 2^53 seconds either way.

**Test.** `TestDatesBeyondInt64KeepTheirOrder`.

**Cost.** None.
