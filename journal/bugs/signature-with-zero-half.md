# A signature whose first half was zero always counted as repeated

**Found by** an independent tester (a model), as a lead on the fix of [unit signatures](unit-signature-counts-as-repeated.md).

**Symptom.** 20 devices without reports had new data in each round, and signatures whose first half was zero. On 3 nodes their error was 0.58 after 60 rounds, against 0.16 with whole signatures.

**Cause.** A group tracks the norm of a signature's first half, and a norm of 0 marks an update that was not summed. Without a tracked client the group gets the full pull toward the initial model.
A unit signature whose second half is zero had the same effect, since its first half has a constant norm.

**Fix.** If one half is all zero, the group tracks the first half of the other, by the same rule. The error is then 0.16, in one run. Any other signature gives the same norm as before.

**Rejected.** The norm of the second half, which is constant for such a unit signature.

**Test.** `TestUnitSignatureWithZeroHalfIsTracked` fails without the fix.
