# The largest `limits.transfer_timeout` made every body time out

**Found by** the independent tester `boundaries` (a model), as a lead.

**Cause and fix.** Adding the body's time to about 292 years overflowed. The setting now counts as at most half of that.

**Test.** `TestLargestTransferTimeoutRefusesNoBody` failed before. **Cost.** None.
