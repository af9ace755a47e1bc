# A small group's losses were false for days (R6.4)

**Found by** the independent tester `user` (a model): a group was shown as 75% worse than local training, where its last 100 reports had 7%.

**Cause.** The means remembered a mass of at least 8. A first update weighs 1, and a later one in a small, busy group 0.02, so that was 400 reports.

**Fix.** A mean forgets by the number of reports: a tenth of the group's released updates, from 24 to 100. The weights only order them.

**Test.** `TestMeanLossForgetsByReportsWhateverTheirBalance`.
