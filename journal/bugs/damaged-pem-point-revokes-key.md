# A damaged P-256 point in a PEM file revoked its key

**Found by** the developers, with a test that changes each byte of a key.

**Symptom.** After SIGHUP the key's tokens were refused, although an invalid file must keep its previous content.

**Cause.** `x509.ParsePKIXPublicKey` returns a typed nil pointer with that error, so the entry counted as parsed.

**Fix.** `parsePEMEntry` drops the key after any error, which replaces the same workaround for PKCS #1. It has no cost.

**Test.** `TestDamagedCopyOfKeyKeepsIt`.
