# A wiped last node of 0.3.0 ends the upgrade

**Found by** an independent tester (a model).

**Symptom.** The last node of 0.3.0 restarted on an empty disk. After 15 s the ledger had format 4, and that node exited, although it was reachable throughout. No data was lost.

**Cause.** An empty node votes only after an epoch, and cannot lead before it votes. Only an upgraded node can publish that epoch, and its first one ends the upgrade.

**Resolution.** The system is unchanged. A gate that waited for this node would never open, and would stop all publication. O11 allows a downgrade until the last earlier node stops, and this one did.
The manual did not say that an empty node counts as stopped, and now does. There is no new test.
