# Python's `f16` upload clipped a delta at 65,504

**Found by** an independent tester (a model): the delta 320,000 was applied as 65,504.

**Cause.** The encoder clipped.

**Fix.** A tensor beyond that range travels as `F32`, as Go's does. Java has no `f16`.

**Test.** The conformance scenario `float16_range`.
