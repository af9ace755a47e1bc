# Two nodes with a bad checksum counted each other's disks

**Found by** an independent tester (a model). Three of five nodes acknowledged updates and crashed, and two of them got a flipped bit at the end of their logs.
They started with the two stale nodes, before the intact one. All 3 receipts were lost.

**Cause.** A node with a [bad checksum](bad-checksum-at-end-of-log.md) did not count its own disk, but took every peer that answered for intact.

**Fix.** A poll's reply reports a bad checksum, and such a peer counts as silent.

**Cost.** Several such nodes wait for more peers. A node of 0.3.0 reports none.

**Test.** `TestNodesWithBadChecksumsDoNotCountEachOthersDisks`, with 4, 5 and 7 nodes.
