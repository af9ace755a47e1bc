# The 65th withdrawal of a group cancelled its first

**Found by** the independent tester `clients` (a model), by reading. It had become a documented limit.

**Symptom.** A device that was offline meanwhile kept its withdrawn model. A merge adds up the lists of two groups, and one rollback adds an element for each ended child, so fewer than 64 commands could suffice.

**Fix.** The list has no bound. Only an operator's rollback adds to it, so it grows no faster than the events, which are never deleted either.

The list of discarded versions had the same bound, so an update from such a model got its full weight, as the independent tester `quotas` (a model) showed. It has none either.

**Cost.** Two entry IDs in the group's record for each withdrawal, and one comparison in each check-in that names an incumbent.

**Test.** `TestWithdrawalOutlastsAnyNumberOfLaterRollbacks`.
