# `acfl bench` reported a violation on a correct cluster

**Found by** an independent tester (a model).

**Cause.** It compared a stored receipt with the upload's reply, including that reply's request for an evaluation.

**Fix.** The comparison omits that field. **Test.** `TestEvaluationRequestIsNoPartOfReceipt`.
