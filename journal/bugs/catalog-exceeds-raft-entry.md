# A catalog above 16 MiB stalled its task for good

**Found by** an independent tester (a model), in a node test with 4,096 groups and `min_release_clients` = 1000.

**Cause.** `Publish` and `CreateTask` carry the whole catalog, and consensus refuses a command above 16 MiB. The groups, their slots and their votes have no common bound.

**Fix.** A larger command is committed in parts of 4 MiB, and the last part applies it. The parts of all commands share their keys and carry an ID, so an abandoned command is overwritten or deleted by the next publication,
and a mix of two is rejected. A task that is already stalled publishes after the upgrade.

**Rejected.** A cap on each kind of state would have to refuse settings that 0.3.0 accepts, and the next new field would reopen the bug.

**Cost.** Such a catalog is written twice in each epoch. Every other publication reads one more key. A backup still holds a catalog of at most 129 MiB.

**Tests.** `TestCatalogThatExceedsRaftEntryIsCreatedAndPublished` failed with the refusal. `TestPartsHaveEffectOfWholeCommandOnce` covers repeated and interleaved parts.
