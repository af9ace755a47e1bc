# Java rounded a 19-digit integer of `client_config`

**Found by** the independent tester `devices` (a model), by reading. A 64-bit seed became a `Double`, and so differed from the other libraries' value.

**Cause.** The parser took at most 18 digits for a `Long`, to rule out an overflow.

**Fix.** Every integer that fits is a `Long`.

**Test.** `parsesEveryType` has both limits, and the next integer.
