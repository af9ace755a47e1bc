# A rollback across a retirement shrank the successor

**Found by** the independent tester `late` (a model). 300 absent clients were retired into a group of 60. After its rollback it had 30 of the fleet's count instead of 172, and its locale got another language's model for four days.

**Cause.** The rollback removed the folded group's share of the size, although a retirement counts absent clients apart. It also removed only that of the first fold, so several merges left the successor too large.

**Fix.** The fold [records](undoing-is-incomplete.md) how it has counted the clients, and each undone fold takes them from that count.

**Test.** `TestRollbackAcrossAFoldRestoresBothSizes`.

**The tester's leads.** A leader change can no longer lose `joinedAt`, which went with [the wait](waiting-split-trains-idle-language.md).
By reading, a successor's own client with a gap of over 7 days does use up the count of departed clients. The size is then too large by at most half a client for each, and by no more than that count, which fades. It is unchanged: an update does not say into which group its previous one was retired.
