# One node packs each download

**Problem.** Every node read every head and packed every model and difference: 32 to 98 ms a check-in at 8 million parameters in an earlier measurement.
Every node also kept every group's bases in 768 MiB, which is one base a group at 240 groups of 6.4 million. A phone's base is a day old, and sometimes a week.

| Option | Outcome |
|---|---|
| A daily checkpoint as every phone's base | The first plan, and dropped unbuilt. [An hourly base](client-bytes.md) had already cost 573 KB against 334, since each check-in pays for the releases since the checkpoint |
| Every former head as a durable blob | At two releases an hour, a week of packed bodies is 226 GB (computed). A difference grows like the 0.4th power of the releases, so only about the last ten save bytes, whatever their age |
| The bases on one node for each group | The memory of all nodes adds up, but a lost zone would send a third of the phones whole models |
| **On two nodes, in memory** | Chosen. It adds no stored state. 1 GiB a node holds about nine bases for each group of the target (computed) |

The other nodes fetch and cache the bodies, and prefetch each new head. A body is a function of its name, so the nodes need not agree on the encoders.
A request for a peer's body never forwards, because two nodes that each took the other for the encoder would wait until the timeout.

On 12 machines at the target, fetched bodies were 15 MB/s of 1,145 MB/s of downloads. Through the loss of a zone, 2 of 74,821 phones with a base were redirected to a whole one.
That task had [at most three bases a group](target-on-machines.md), so eviction was not exercised. The gain in CPU time was not measured apart from the other changes of that day.

A restart of both encoders loses the bases, and each phone then downloads one whole model. [Stored bases](stored-bases.md) have since replaced those in memory.
