# An invalid entry kept a deleted credential of the same file

**Found by** an independent tester (a model), by reading the fix of [revocation](revocation-at-reload.md).

**Cause.** One malformed line of `operator-tokens`, or a key set with only unusable keys, kept the whole file's previous content.

**Withdrawn fix.** Applying the valid entries of an invalid file broke the promise that such a file keeps its previous content (O26; a review by a model).
The two demands conflict: a copy that was cut off within a line has the same bytes as a file whose later entries were deleted and whose last one was mistyped.
The promise decides, and the log and the reload failure metric report the file. `TestInvalidEntryKeepsNoDeletedCredential` asserted the opposite, and is gone.

**Fix.** Each file keeps its last valid content, whatever the others hold. A `kid` that two files define differently is reported, and invalidates neither.
A file from which all entries were deleted revokes them, since the last credential must be removable too: an empty `operator-tokens` or `KID.pem`
(an independent tester, a model), and `{"keys": []}`. An empty JSON file is malformed, and keeps its keys.
An independent tester (a model) showed that this kept a deleted signing key if an encryption key remained. A set whose keys are all well-formed and unusable now revokes too
(`TestKeySetWithOnlyAnEncryptionKeyRevokesItsSigningKey`). Its script still reports the empty JSON file. That tester judged the replaced test weaker, since it asserts the opposite for a mistyped line.
An independent tester (a model) found two errors in that rule, both fixed: a key on an unsupported curve counted as malformed, and a malformed PKCS #1 file as well-formed (`TestMalformedPKCS1FileKeepsItsKey`).
After independent testers (models), only registered types and curves counted as unsupported. [A rule without a list](unknown-algorithm-keeps-removed-key.md) has replaced that.

**Cost.** An entry that is deleted from an invalid file stays valid until that file is repaired.

**Tests.** `TestInvalidFileKeepsItsWholePreviousContent`, `TestConflictingFileKeepsNoRemovedKeyOfAnother` and `TestEmptiedKeyFileRevokesItsKey`.
