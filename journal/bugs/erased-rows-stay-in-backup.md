# Backups after an erasure listed the client's tokens (R5.2)

**Found by** the independent tester `access` (a model): `erased_token_list_stays_in_backup.py`. A backup a day after an erasure had a vector that was nonzero exactly at the client's 40 of 2,000 embedding rows.

**Cause.** A buffer has three vectors with a segment for each client, and the erasure cleared only the sketch.

**Invariant.** After an erasure the vectors of a buffer depend on its deltas only through their sum and their norms.

**Fix.** The erasure spreads every segment of `SlotSums`, `ParallelSums` and `SquareSums` over the rows in proportion to the sum's own row norms, and sets all sketches of that buffer to zero.
It treats a buffer with a retired group's slots alike, since those have no keys to search for.

**Rejected.**

- Replacing only the client's segment, as the tester proposed. The sum's rows that no other segment explains are then its tokens. For the same reason the existing erasure of one sketch was void: the sum's sketch minus the others gave it again.
- Keeping `SquareSums`. In a row that one client uses, its ratio to the sum's squared norm is that client's coefficient, which sorts the rows by client.
- `ZeroSketches`, which restarts from an estimate. A client with parallel deltas then had 61, 67 and 79% of a release after 2, 3 and 6 erasures, against a limit of 40%. The upper bound keeps 40%.

**Cost.** The buffer's next release scales all rows equally (`HasEstimatedSlots`), so it is a smaller step. That was not measured here; [a migration with that flag](migrated-buffer-amplifies-rows.md) left 8 to 80%.
With a dominant client of parallel deltas, a release waited 12, 30 and 127 epochs after 2, 3 and 6 erasures in one buffer, against 7, 24 and 56. Without one it waited no longer.
The leader reads the buffer's sum up to three times. A buffer without the client or a keyless slot is not touched.

**Tests.** `TestErasureLeavesNoVectorThatShowsWhoTypedAToken` runs two histories that differ in which client typed which tokens, with merges and retirements, and compares every vector.
`TestClientWithItsOwnRowsDoesNotDominateReleaseAfterErasure` guards the bound. Two tests that expected the other clients' sketches to survive now expect zeros.

**Incomplete at first.** The independent tester `remnants` (a model) repeated an erasure of 0.4.0 after the upgrade. The slot had no key, so the other sketches stayed and gave the delta.
A keyless slot now clears them once (`TestRepeatedErasureRemovesSketchesThatEarlierReleaseLeft`).
