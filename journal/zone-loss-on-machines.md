# A lost zone on twelve machines

**Questions that one machine cannot answer.** The target needs about 50 cores and 150 GB, and [the local runs](zone-loss.md) have no disks, no delay between zones, and neither compress nor pace.

1. With a zone down at full size, what binds: the links, the processors, the disks or the waits between the phases?
2. Does the final design hold the target with a zone down, with two slow nodes, and with 1,500 uploads offered, and how does it compare with 0.4.0?
3. Can a live node be removed under that load, and does a later failover leave the uploads running?

The smallest cluster for them has the target's 12 nodes of 8 cores, and 7 load machines.
