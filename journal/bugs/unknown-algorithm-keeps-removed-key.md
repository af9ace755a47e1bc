# A key of an unknown algorithm kept a removed key valid

**Found by** an independent tester (a model). It was a regression of [an earlier fix](invalid-entry-keeps-deleted-credential.md).

**Symptom.** If only a key on BP-256 or P-256K, or a PEM key of Ed448, remained in a file, the removed key's tokens were accepted after SIGHUP. Such a file also prevented a start.

**Cause.** A parser's error does not tell damage from an unknown algorithm, so a list of algorithms decided. Every such list is incomplete.

**Fix.** Each entry's type and public value are read without interpreting them, from the JWK's members or the SubjectPublicKeyInfo. A file without a usable key is invalid only if an entry lacks that syntax,
or is an unparsable copy of a key in use: the same `kid`, and the same type or value. Otherwise the previous keys are no longer in the file, and are revoked. The member `priv` marks a private key too.

**Rejected.** The `kid` alone does not decide: a `KID.pem` keeps it when its key is replaced, and `{"error": "x"}` would revoke every key.

**Cost.** A file whose only key is replaced with a different one of a misspelled type revokes the former key, as it always did beside a usable key. `"crv": "P256"` cannot be told from `"crv": "P-256K"` without a list.
A start has no key in use, so such an entry is a warning there. [A later fix](start-with-damaged-key.md) lists the supported types.

**Tests.** `TestKeySetOfUnknownCurveRevokesItsKey` and `TestPEMFileOfUnknownAlgorithmRevokesItsKey`. Two older tests took `{"kty": "unknown"}` or an unknown curve for damage. They now use `null` and a damaged copy of the key.
