# The target on real machines

**Questions that one machine cannot answer.** The target is 240 groups of 6.4 million parameters at 667 uploads a second, on 12 nodes.
Local runs of `scripts/measure-load` hold about a thirtieth of that: the full state needs about 150 GB of disk, and the load about 50 cores. So they leave open:

1. Does an aged task of that size fit on disks of 24 GB, and its caches in the memory setting?
2. Which resource binds first at that rate, with 12 nodes and with 8: the links, the processors or the disks?

The smallest cluster that answers them has the target's 12 nodes of 8 cores, and 6 load machines of 8 cores, whose links each carry a sixth of the 1.5 GB/s of the phones.
