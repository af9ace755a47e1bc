# A replacement node had other authentication rules

**Found by** an independent tester (a model).

**Symptom.** After the documented replacement, the new node refused valid tokens with a final 401, and accepted tokens without `aud` and `iss`.

**Cause.** `acfl init node` wrote the default settings, and nodes never compared theirs.

**Fix.** `init node` copies the claims from another node's file if one is still in the directory. A node with a new disk votes, and so serves, only once
a voter reports the same audience, issuers, client keys and operator tokens; its alarm names each difference. Until then it answers a token that it
cannot verify with 503; an independent tester (a model) showed that this must include an operator's. The keys are compared too, since an outdated operator directory would bring back revoked ones.

**Rejected.** Comparing at every start would stop a rolling change of the settings.

**Cost.** A wiped node whose key files match no voter's does not vote until they do. Release 0.3.0 reports no rules, so nothing is compared while a node runs it.

**Tests.** `TestEmptyNodeWithOtherAuthRulesDoesNotServe`, `TestJoiningNodeRefusesNoTokenFinally` and `TestInitNodeCopiesTokenClaims` each fail without their part.
