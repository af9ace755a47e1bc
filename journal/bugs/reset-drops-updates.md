# A reset dropped updates without an event

**Found by** an independent tester (a model), with `k49_reset_drops_updates_without_event.py`.

Ten honest updates shared a release with 12 negated ones. The trial found the candidate diverged, and its reset removed all 22 from every model that a client can get. Only `reset_count` changed.

**The reset stays.** A release holds one sum, and the payloads are gone by the time of the trial, so the honest part cannot be taken out. Keeping the sum would keep the divergence.

**Fix.** A group counts the released updates that its served model lacks. A passed trial or an approval subtracts those of its model, and a fold adds the other group's.
A reset is now an event of type `reset` with `dropped_update_count`. The total is in `release.dropped_update_count`, `acfl release status` and a metric.
The leader derives the event from the stepped groups before the epoch's edits, so a merge or a rollback in that epoch cannot hide it.

**Tests.** `TestResetCountsTheUpdatesThatItDrops`, and `TestResetIsAnEvent` for the path to the ledger.
The script asks only whether the candidate holds the updates, although its entry accepts an event. An adapted copy also accepts an event and a count that cover them.

**Cost.** One event for each reset. The simulator's `settled` ignores them, since they change no group. Updates that were unserved at the upgrade from 0.3.0 are not counted.
