# Revocation failed open

**Found by** independent testers (models).

**Symptom.** Removing the only client key revoked nothing, and the node then could not restart. One invalid key file kept a removed admin token valid.

**Cause.** `Reload` was all or nothing, and took an empty directory for an invalid one.

**Fix.** Each file is loaded on its own, and only an invalid one keeps its previous credentials. A file that is missing, or well-formed without an entry, revokes them;
it is still reported, and still stops a start. An empty directory is valid, and logs a warning.

**Cost.** A failed download that writes `{"keys": []}` now refuses that file's clients until it is repaired.

**Tests.** `TestRemovingTheOnlyClientKeyRevokesItsTokens` and `TestInvalidFileKeepsOnlyItsOwnCredentials`, which failed before the fix.
`TestCredentialsRotateOnSIGHUP` asserted the bug: it provoked a failed reload by removing the only key. It now damages that file instead.

**Reruns.** Each of the finders' scripts passed three times after the fix, and so did one run of each control.
