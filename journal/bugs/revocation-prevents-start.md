# An emptied key file or a deleted token file prevented the next start

**Found by** an independent tester (a model).

**Symptom.** Both revocations took effect at SIGHUP, as documented, but each node then exited with status 1 at its next start.
`AcflReloadFailed` also claimed that the node had kept its previous credentials.

**Cause.** The fix in emptied-operator-tokens.md covered only a token file without entries.

**Fix.** A load reports removed credentials separately from invalid files, and a start only logs the former.
Testing the joined error for `errNoEntry`, as the finder suggested, would have let an emptied file hide an invalid one. The alert's text covers both cases.
A missing `client-keys/` still prevents a start: it is no documented revocation, and indicates a missing volume.

**Cost.** With a mistyped `auth.operator_tokens_file`, a node starts with a warning and refuses every operator.

**Tests.** `TestNodeStartsWithEmptiedKeyFiles` and `TestNodeStartsWithDeletedOperatorTokens` fail without the fix.
The former takes over the case `{}` of `TestInvalidJWKSNamesItsCause`, and expects its message from a reload.

**Reruns.** The finder's script showed the bug before the fix, and passed twice after it. Its control passed.
