# Lost row sums removed an intact buffer

**Found by** an independent tester (a model).

**Symptom.** After the loss of only the vector `squares`, a discard removed the intact sum of the deltas.

**Cause.** The loss of any vector of a buffer emptied all of them.

**Fix.** The discard replaces `squares` with its value for equal deltas, and keeps the stalled epoch's updates too. The optimizer's next step underestimates the clients' variance.

**Test.** `TestLostSquareSumsDropNoUpdate`.
