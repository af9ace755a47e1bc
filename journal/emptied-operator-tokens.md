# An emptied `operator-tokens` prevented the next start

**Found by** a review of the code (by a model).

**Symptom.** SIGHUP revoked the tokens, and the node then could not restart.

**Cause.** A start treated every report of the load as fatal.

**Fix.** A token file without entries is a warning at a start. A client key file without entries still stops one and is named, since deleting it is a valid revocation.

**Test.** `TestNodeStartsWithEmptiedOperatorTokens`.

**Cost.** None.
