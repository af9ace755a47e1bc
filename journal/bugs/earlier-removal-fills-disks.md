# After any removal, the next failover quadrupled the blobs

**Found** by the independent tester `storage` (a model), on processes of 0.4.0 (R2.1).

**Symptom.** Long after a `member remove`, the leader's zone failed. The blobs grew 3.9 times within 15 s, and the full disks refused all uploads.

**Cause.** Each follower remembered the removal in a goroutine, and ran the repair when it first led, which is usually while a voter is down.
That repair aimed at the loss of half of the voters besides the absent ones, so it wrote every chunk again in a larger code.

**Invariant.** A repair runs once, and no automatic repair takes more space than the disks are planned for.

**Fix.** The [pending repair](status-ignores-lost-redundancy.md) is in the ledger. Its goal counts the absent voters as part of the tolerated
minority, which the ordinary code meets on the running voters. So it only adds missing shards, of the ordinary code or of one that the chunk has.

**The same mistake elsewhere.** With the ledger's record alone, removing the first node of a lost zone with `--lost` would still have
rewritten everything, since the zone's other nodes are down. The new goal covers that.
An addition, or a removal without `--lost`, still needs the larger code while a voter is down, since a removed voter must not count once the command has succeeded.
It could fill the disks too, and is now refused unless they have room (`TestChangeIsRefusedUnlessDisksCarryTheLargerCodeOfAnOutage`, which failed before).

**Cost.** While other voters are down, the blobs get no protection beyond the tolerated minority.

**Test.** `TestOutageAfterRemovalRewritesNoBlobs`, with a running and a lost node. Without the fix the blobs grew by 74% in both.
