# Deferring phones when the links or the processors are saturated

## Problem

With 7 of 12 VMs up, a load that obeyed deferrals was acknowledged at 514 a second, but at a p99 of 8.8 s, with 37,610 refusals in 180 s.
The limit on invitations followed the disks and the epochs, and neither sees a saturated link. Uploads then stayed in progress for longer, until nodes refused check-ins, which returned seconds later.

The signal is therefore a node's load of requests in progress. A real phone uploads up to minutes after its invitation, so the loop has a dead time that `acfl bench` lacks.
`congestion_test.go` models it: a capacity of 500 a second, 700 offered, and a training time that varies by half.

| Rule | Accepted a second, and the longest wait, with no training time | With 30 s | With 60 s | After a start with 5 slow seconds |
|---|---|---|---|---|
| 1. Fall by 3% a second while congested, else rise by 0.3% | 494, under 0.1 s | 443, 0.8 s | 444, 3.5 s | **About 80 a second after 150 s**, on the VMs |
| 2. The accepted rate times a target load over the mean load | 500, 0.1 s | 292, 5.9 s | 271, 14 s | 529 after 60 s |
| **3. Rule 1, and rise by 10% while nearly idle** | 497, 0.3 s | 447, 2.1 s | 451, 6.1 s | 389 after 60 s, 665 after 240 s |

Rule 1 was modelled with congestion at the first queued upload, and the others with a threshold on the load, so its waits look shorter.
It passed its model and failed on the VMs: cold caches congested the nodes before they had accepted much, and the limit stayed at its floor. The model had no such start.
Rule 2 has no thresholds, but a queue's latency has a knee, so it invites everyone until the late uploads arrive.

Beside the rate, a node defers at once by its present load, between `congestedLoad` and the load at which it refuses. With small models only that part acts, since their load stays low until the knee.
[The runs](target-on-machines.md) have the result on the VMs. The two parts were not measured apart there.
