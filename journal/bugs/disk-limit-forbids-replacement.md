# With the disk limit below the group count, no split replaced a weaker group

**Found by** the independent tester `procedures` (a model). After another program had written 12 MiB, a distinct community got no group in 60 hours, while four weak ones stayed.

**Cause.** The measured limit was passed as `max_groups`, above which the reviewer replaces no group.

**Fix.** The reviewer's limit is at least the group count.

**Test.** `TestDiskLimitBelowTheGroupCountStillPermitsReplacements`.
