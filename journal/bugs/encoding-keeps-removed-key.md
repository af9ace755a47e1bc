# The encoding of an unsupported key kept a removed key valid

**Found by** an independent tester (a model).

**Symptom.** If only a padded X25519 key, or a secp256k1 key with a short coordinate, remained in a file, the removed key stayed valid after SIGHUP, and the next start failed.

**Cause.** [An earlier fix](unknown-algorithm-keeps-removed-key.md) checked the syntax of every entry.

**Fix.** An entry of an unsupported type is unusable, whatever its encoding. That includes Ed448 with the `alg` EdDSA.

**Cost.** None.

**Tests.** `TestUnsupportedKeyInAnyEncodingRevokesRemovedKey`.
