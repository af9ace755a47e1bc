# The benchmark's served models hardly changed (K58)

**Found by** the release's runs, and confirmed by the independent tester `limits` (a model): one change in two minutes with `--populate`, and 230 without.

**Question.** Would a real fleet of 20 million release that rarely?

**Cause.** A trial of a large group needs 24 votes. A group with `r` of the task's 667 updates a second asks 0.0125 (`r` + 2.8) `b` clients a second, where `b` is the mean root of their balance.
`--populate` spreads the clients' last updates evenly, which gives `b` = 0.17. All trials begin together after the aging, so nothing ends in the first 100 s, and only the 8 largest groups end one within 12 minutes.

**Check.** That model predicts 17 changes in 8 groups in 12 minutes. One node with 20,000 parameters and `--populate` had 14 in 8 groups: 0, 2, 1, 3, 6 and 2 in each two minutes.

**Answer (computed).** A real fleet in its steady state has `b` = 0.25, if 20% of the clients send 70% of the updates. It decides about 21 trials in two minutes: every 70 s in the largest group, and every 40 minutes in the smallest.
Reports of deferred clients add to that. So it is no bug of the product. But the documented runs had about a twentieth of a real fleet's releases, and runs without `--populate` have ten times as many.

**Fix.** Every report has `head_change_count`, and the manual says that the two kinds of run bound the cost. A real fleet's rate needs a warm-up of 40 minutes.

**Not done.** A stationary spread of the last updates would raise `b` by half, and would not remove the common start.

**Test.** `TestReportCountsHeadChangesOfTheMeasuredTimeOnce`.
