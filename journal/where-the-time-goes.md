# Where the time goes at the target

**Questions that one machine cannot answer.** The target needs about 50 cores and 150 GB, and its tail comes from machines that differ.

1. In an epoch and in a check-in at full size, what do the machines compute and wait for, and why are the last ones last?
2. What binds beyond the target: with more load, with starved machines, and with 24 nodes?
3. Does the release keep its promises through real power losses, and the target through a backup, a lost zone and its rebuild?

The smallest cluster for them has the target's 12 nodes of 8 cores, and 6 load machines. Further machines are added only for the 24 nodes.
