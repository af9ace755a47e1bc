# The cluster creates only what its disks carry

## Problem

An independent tester (a model) found two stalls under default settings, on three nodes.

- With 2,500 MB disks, 400,000 parameters and 500 communities, the reviewer's splits raised the reserve above the free space. From about 75 groups on, every upload was refused for good.
- With 16 GB disks, a new task of 8 million parameters refused its first upload, because of the reserve for its 96 initial seeds.

## Design

`capacity.Plan` gives the bytes that a number of groups needs on a node, and a task, a restore and a split all ask it.
It counts a complete history, which takes days to grow. Checking only the present free space would admit groups that stall later.
The price is a low limit: 22 groups in the first case. In return that run accepted its 200 updates a second for all 225 s, with 1,580 MB still free.
An aged group in the engine's test stores 53% of its footprint, so the estimate is safe and not tight.

A new task starts with fewer seeds instead of being refused, since the seeds need not outnumber the communities.
A restore is refused, since it cannot drop groups.

## A task that is already too large

I ran 0.3.1 into the first stall, and upgraded it under the same load of 200 updates a second.

| Option | Result, one run each |
|---|---|
| Stop the splits | Not run: the reserve would stay above the free space |
| Also reserve only for the groups that the unpublished updates can touch | 98 groups accepted 16 updates a second at first, and 2 after 165 s, as their histories grew |
| Also retire the least supported groups while space is short | 82 groups became 33 in 90 s, and 28 as they aged. From 60 s on the rate was 200 a second |

After the upgrade, the task of 8 million parameters accepted updates within 15 s, and had 64 of its 96 groups after two minutes.

I expected the second to suffice. It cannot: 98 aged groups need more than the whole disk.

Retiring groups by itself is dangerous, because another program can fill a disk for a minute. So it needs two conditions on a majority of the nodes:
the task lacks the space for three epochs now, and its groups exceed the plan for the disk's whole size. The first spares a task that works although the
cautious plan says otherwise. The second does not depend on other files. A retirement loses no update, and a paused reviewer makes none.

The smaller reserve stays, for a shared disk and for the time until the retirements have freed space.
