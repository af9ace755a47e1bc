# A node started with a damaged key, and refused its clients

**Found by** an independent tester (a model).

**Symptom.** With `"crv": "P256"`, a missing `y` or a damaged PEM point, SIGHUP kept the key, but a restarted node ran and answered 401.

**Cause.** [An earlier fix](unknown-algorithm-keeps-removed-key.md) recognized damage by the keys in use, and a start has none.

**Fix.** The supported types are a closed list. An unparsable entry of such a type or `alg` is damaged. The comparison of types ignores case and hyphens.

**Cost.** Any other misspelling of a type, without an `alg`, is still only a warning at a start.

**Tests.** `TestDamagedKeyOfSupportedTypePreventsStart`. `TestInvalidFileKeepsItsWholePreviousContent` has its input with `"crv": "P256"` again.
