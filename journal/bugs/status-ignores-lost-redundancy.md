# The status succeeded while a removal had left data without its redundancy

**Found** by the independent testers `storage`, `history` and `operator` (models), on processes of 0.4.0 (R1.1).

**Symptom.** After `member remove --lost`, `cluster status` succeeded at once. One more lost disk, which the manual calls safe,
then lost acknowledged updates, and once every model.

**Cause.** The removal started no flush, so held updates kept the fragments of the former voters for up to 5 minutes.
The repair of the blobs was a goroutine that recorded nothing, and the status knew only the repair after a start.

**Invariant.** The status succeeds only if every unpublished update and every live chunk survives the loss of a minority of the present voters.

**Fix.** A change of the voters writes `Control.pending_repair` and requests a flush, in the same step of the ledger. The leader clears it,
fenced by the generation, once those epochs are published and an inventory of all voters shows enough holders of every chunk.
The status fails meanwhile. The upgrade to format 6 schedules one repair if the voters have ever changed, since 0.4.0 left no record.

A removal is also refused if the remaining disks cannot carry the plan: from 4 to 3 voters the blobs double, and the independent tester `procedures` (a model) showed that active dialects were then retired.
`--lost` skips that check during a stall, because a discard waits for every voter.

**Rejected.** Clearing the repair once a majority has the margin, as the old goroutine did: a paused voter could then return
without its shards, and the status would succeed. See also [the larger code](earlier-removal-fills-disks.md).

**Cost.** After `--lost` the status fails for one flush, which takes minutes with many large groups. It needs [format 6](../rolling-format-upgrade.md).

**Tests.** These failed without the fix: `TestAnyDiskCanBeLostOnceStatusSucceedsAfterRemovalOfLostNodes`, `TestRemovalIsRefusedUnlessRemainingDisksCarryTheTasks`.
`TestScheduleWithLostMembers` wipes disks as soon as the status passes, and failed with 8 of 8 seeds before. `TestAnyMinorityCanBeLostAfterRepairForFewerVoters` decodes every chunk without each minority.
With the fix, 297 seeds of that schedule passed, before the later changes of the ordinary removal.
