# A lost sample retired a small community's seed (K4)

**Found by** the random fault schedules, in 2 of 801. The independent tester `triage` (a model) reproduced it in process, and proposed the fix.

**Cause.** A seed that had never been tested counted as represented once the whole sample was warm, although a lost disk had taken its few signatures.

**Fix.** Such a seed with under 4 sampled clients is not tested while a client that its centroid lists is in no sample. The existing timeout still applies.
With 40% of the sample lost, the community lost its group in 26 of 40 runs before and in 3 after, against 4 without a loss.

**Cost.** A seed whose lost client never returns stays for a week or more.

**Test.** `TestSampleLossBeforeFirstReviewCostsNoCommunityItsGroup`.
