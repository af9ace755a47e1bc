# An emptied `operator-tokens` prevented the next start

**Found by** a review of the code (by a model).

**Symptom.** SIGHUP revoked the tokens, and the node then could not restart.

**Cause.** A start treated every report of the load as fatal.

**Fix.** A token file without entries is a warning at a start. revocation-prevents-start.md extends that to the other revocations.

**Test.** `TestNodeStartsWithEmptiedOperatorTokens`.

**Cost.** None.
