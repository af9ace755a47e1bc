# Harm to a community that has no group yet (partly open)

**Found by** the developers (K10, K26). An independent tester (a model) reproduced the second with `k26_release_harms_minority.py`.

## Worse than the initial model, despite reports (K10)

On `dialects-hard`, a community is covered by a related group's model for up to 15 hours before its split, and loses by it. Its similarities lie above 0.65, which was the highest threshold.
The threshold now rises to 0.8 if most clients up to there lose, and most of those from 0.65 on too. Test: `TestThresholdSeparatesHelpedFromHarmedClients`.

| `dialects-hard` | Worst excess | Worst gap |
|---|---|---|
| Seed 1, before and after | 0.087, 0.055 | 0.111, 0.117 |
| Seed 3, as published and after | 0.09, 0.068 | 0.102, 0.121 |

That is still above the bound of 0.05. Before a community's first reports only its signatures speak for it: `TestCoveredNewcomersAreNotWorseOffThanWithInitialModel` is an expected failure.

A threshold of 0.65 until a client below it reports a gain passes that test. It was not kept: the worst excess of `dialects-hard` stayed 0.055, and the worst rise of `languages-topical` doubled from 0.079 to 0.159.

## A dialect of 7 in a group of 30 (K26)

The dialect's error was 0.42 in `TestReleasesDoNotHarmMinority`, against 0.30 for local-only training. No release causes that: the model was trained before the dialect came, which needs a model of its own.

| Attempt | Result |
|---|---|
| A veto from 15% of the reports instead of 30% | 0.42 |
| `min_group_clients = 7` | 0.42 |
| Atypical clients also evaluate the model halfway from the initial one, and get it if they prefer it | The test passes; the worst excess of `dialects-hard` stays 0.087 |

The last was not kept. It helps only a dialect that lies between the initial model and its language, and deploys a model that passed no trial.

**Cause.** Besides `min_group_clients`, the split waited for a search, which needed 4 changes of the sample. The last one had seen 4 of the 7 devices, and the next was 75 epochs away.

**Fix.** The setting's [default is 5](foreign-clients.md#the-fix-whoever-can-release-can-have-a-group), and a sample of up to 40 clients is searched whenever it has grown. The test passes with 12 of 12 seeds, and with 4 of 7 with the setting alone.

**Cost.** More searches of small samples.

**Limit.** A dialect of under 5 devices still gets its language's model, with an error of 0.44 for 4. So does a faint one: two generated dialects of 6 clients got no group.
