# A Go round shared a task refresh that preceded it

**Found by** an independent tester (a model), as a regression that was never released.

**Symptom.** A round that started after `acfl settings set` had returned failed on the old `client_config`, if another round's earlier download was in progress.

**Cause.** A waiter accepted any refresh that finished during its wait.

**Fix.** Refreshes are numbered at their start, and a waiter accepts only one that started after its trainer's failure. With a latency of 2 s on a real cluster, 3 of 3 such rounds succeed; none did before.

**Cost.** A failing round can wait for two refreshes, and simultaneous failures cause two instead of one. `TestFailingRoundsShareTaskRefresh` now requires exactly two.

**Test.** `TestRoundDoesNotShareEarlierTaskRefresh`.
