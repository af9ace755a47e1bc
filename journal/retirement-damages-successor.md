# A retirement damaged the successor's model

Found by the independent testers `learning` and `epochs` (models): N2.4. The successor's error rose from 0.06 to 1.16 with honest clients and to 197 after a faulty group, and its next deltas were amplified 25 times.

**Cause.** The candidates were mixed by support at any distance, and the folded buffer's `MaxNorm` was not weighted.

**Fix.** A retired group has a weight of 0.0001 in the candidate, buffer and moments. It stays positive, so that `acfl verify` still finds each mark. In merges too, the weight falls with the squared distance beyond
3 times the successor's distance from the initial model. `MaxNorm` is weighted. The working model is mixed as before.
A merge of two ordinary models is still mixed by support, and so is an operator's merge into a group with less support.

**Failed attempt.** Giving the successor's own buffer the complementary weight failed random history 3, which released 140 mostly old updates at once: the loss rose from 0.026 to 0.051. That buffer keeps its weight by support.

**Tests.** `TestFoldKeepsTheSuccessorsModel`, `TestRetiredBufferDoesNotAmplifyLaterDeltas`. `TestFoldMixesTheModelsAndKeepsBufferedUpdatesUnreleased` asserted the faulty mix of a retirement, and now has the new exact values.
