# A check-in could return an empty model

**Found by** an independent tester (a model), as a lead from reading. It was shown in a unit test, not on processes.

**Cause.** A check-in shares the encoding of a packed model's difference from itself with any download of that URL. A download that is over the budget for differences has no body, and is redirected. The check-in returned that empty body.

**Fix.** It returns the whole model then.

**Test.** `TestServedModelIsWholeIfSharedEncodingHasNoBody`.
