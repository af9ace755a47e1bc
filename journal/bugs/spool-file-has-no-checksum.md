# A flipped bit in a spool file was acknowledged and applied

**Found by** the independent tester `devices` (a model): `flipped_bit_in_spool_is_acknowledged.py`. A flip in the header instead gave a final `malformed_body`, so the client dropped a valid update.

**Cause.** A body that arrives slowly passes through a file, and only a resumed one was compared with its SHA-256.

**Fix.** The spool keeps a CRC-32 of what it writes to a file, and discards a body that reads back differently. The client gets `overloaded`, and resends it.

**Rejected.** The URL's SHA-256: it is optional, and a check-in has none.

**Cost.** Two CRC passes over a body that touches the disk, and none for any other.

**Test.** `TestDamagedFileIsNotLoaded`.
