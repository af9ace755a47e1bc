# Two backups of a private task in one epoch both got the budget of one

**Found by** the independent tester `access` (a model): R5.5.

**Symptom.** The measured shares of one window's budget were 0.80, 0.10, 0.10, 0.034 and 0.034, which exceeds 1.

**Cause.** A seal records only whether a backup is waiting, so its epoch counts one. Two backups of that catalog took the same number, with independent noise.

**Fix.** One catalog of a private task serves one backup: the oldest that waits at the seal, which every node reads from the same ledger state. The other starts again, as after a missed seal. A number in each retention record would have needed a new ledger rule, and a count in the seal.

The same reading found that `restore --replace` ignored the windows that a deleted task of that name had spent, which was a lead of that tester. It now skips them, as a restore does.

**Cost.** The second of two concurrent backups waits for one more epoch.

**Tests.** `TestConcurrentPrivateBackupsHaveDistinctBudgetShares`, `TestReplaceKeepsTheWindowsThatADeletedTaskHasSpent`.
