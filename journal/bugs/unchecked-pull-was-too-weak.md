# Without loss reports a tiny group overfitted, and very noisy new data was not learned (K25)

**Found by** the developers. The independent reviewer `triage` (a model) measured that the excess had grown to 0.096 behind a test's bound of 0.15, and proposed the first fix.

**Cause.** The pull toward the initial model for repeated data was too weak. The other pull, that of the James-Stein estimator, took the noise of one round for lasting even if every round had new data.

**Fix.** The first pull is doubled. The second is halved as far as the clients' data changes.

| Multiple of the first pull | 1 | 1.5 | 1.75 | 2 |
|---|---|---|---|---|
| Loss above the initial model's | 0.105 | 0.059 | 0.042 | 0.028 |

With very noisy new data the error fell from 0.83 to 0.25, of an initial 1. The [weights of a group](idle-clients-slow-a-group.md) had first raised it to 0.94, which is how the second cause was found.

**Cost.** A task without loss reports whose repeated data is very noisy learns less; see [unchecked-overfitting.md](unchecked-overfitting.md).

**Tests.** `TestUncheckedGroupsDoNotOverfit`, again with the bound 0.05, and `TestSmallUncheckedTaskLearnsFromVeryNoisyNewData`.
