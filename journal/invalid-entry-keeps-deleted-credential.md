# An invalid entry kept a deleted credential of the same file

**Found by** the independent tester `check-edge` (a model), by reading the fix of [revocation](revocation-at-reload.md).

**Cause.** One malformed line of `operator-tokens`, or a key set with only unusable keys, kept the whole file's previous content.

**Fix.** The valid lines apply, and a key file that can be parsed keeps only the previous keys that it still lists. A file of which nothing can be parsed
keeps its previous content, since it may be half written. An empty key file revokes its keys; the independent tester `tester-operator` (a model) showed that case on a running node. No cost.

**Tests.** `TestInvalidEntryKeepsNoDeletedCredential` and `TestEmptiedKeyFileRevokesItsKey`, which fail without the fix.
