# A long epoch can write more than the disk reserve

**Found by** the developers, from calculation (K46). No run has filled a disk in this way.

**Symptom.** With 50 groups and 1.4 million parameters, an epoch of 180 s computed 1.12 GB of vectors in the engine, and one of 20 s 0.42 GB. If the unpublished payloads take at least as much, the reserve is 0.79 GB.
It matters only on a nearly full disk, while so many nodes are down that the blobs are whole copies.

**Cause.** The release budget grows with an epoch's duration, and the reserve assumes 20 s.

**Not fixed.** A reserve for the release of every group would be 1.74 GB there, and would make small disks refuse uploads earlier. A budget that stops growing at 20 s would delay releases whenever epochs are long. Neither was tried.

**Test.** `TestReserveCoversLongEpoch` is an expected failure. It compares the reserve with the engine's bound for that epoch, since the vectors themselves take gigabytes of memory.
