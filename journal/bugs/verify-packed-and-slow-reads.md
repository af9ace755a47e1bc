# `acfl verify` sent no packed update, and could fail on a correct cluster (K63, K69)

**Found by** the developers.

**Fix.** `--encoding packed` sends packed deltas; 30 s on three nodes under faults passed with 2,895 of them. Models that were downloaded across versions are
accepted if a second group list shows that no group changed, as in the empty epochs at the end of a run. Before, any new version failed the read.

**Not done.** The command still knows no change of the base model, and cannot tell a buffer that is applied once more from momentum. Both are limits of the checker.

**Tests.** `TestLoadCanSendPackedUpdates` and `TestModelsAreReadFromClusterThatPublishesBetweenReads` failed before the fix.
