# The tail of an elongated community filled a dialect's group

Found by the developers (models) in a replay of a million clients: K7 and K32. [Rare dialects](../rare-dialects.md#an-elongated-community) has the earlier attempts.

- **How it showed.** In a synthetic copy, a dialect's group held its 24 clients and 50 of an unrelated community.
- **Cause.** A group had boundaries only against the two nearest larger groups and the largest.
- **Fix.** A pair test estimates, from each larger group's sample, how much of it lies beyond the midpoint. The largest such tail gets the third boundary if it has a tenth of the group's support.
- **Test.** `TestTailOfElongatedCommunityStaysOutOfAnUnrelatedDialect`. In the larger copy the 50 became 0.
- **Cost.** 96 products with each larger group in a pair test.
- **Not measured.** The run with a million clients was not repeated, so it is unknown how many of its splits are still undone.
