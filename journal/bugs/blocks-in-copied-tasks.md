# Blocks and unblocks missed restored and inherited tasks

**Found by** independent testers (models).

| Symptom | Cause | Fix | Test, which failed before it |
|---|---|---|---|
| A blocked client uploaded to a restored task | Only a check-in read the default task's block, but a restore keeps tickets valid | Uploads and loss reports read it too | `TestBlockHoldsForTheTicketsOfARestoredTask` |
| A blocked client used up the check-in quota | The token was taken before the block was read | A blocked client takes none | `TestBlockedClientUsesNoCheckInQuota` |
| An unblock during `task create --from` was lost | `CreateTask` repeated only the blocks that its empty ledger had seen | From format 4 it repeats the unblocks. The command also covers a task that was added while it ran | `TestUnblockHoldsForAClientTableThatIsBeingCopied` |

**Failed attempt.** Taking the quota's token after the linearizable read made every refused check-in pay for that read, and an existing test failed.

**Cost.** One more local read of the client table for an upload to a named task, and up to two for a report or a check-in under a quota.

**Reruns.** Each of the finders' scripts showed the bug on f8c3822, and passed three times after the fix. The controls passed.
