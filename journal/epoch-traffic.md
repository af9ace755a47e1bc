# The cost of an epoch

An epoch sends each changed model to every node, and one partial sum for each seed from every ingress. With 200 groups that is
about 80 MB each way for each node, however few updates the epoch holds. At a 2 s interval that is a fifth of what a VM can move.

Two changes were made together, from this calculation, and were not measured apart:

- An owner advances 512 KiB of vectors at a time instead of 4 MiB, so that 6 MB are in flight to a node instead of 44.
- The interval stretches to five times the last epoch's duration, up to 6 s. A small cluster keeps its 2 s. At 6,000 check-ins
  a second, epochs took 1.2 s and the apply lag p99 was 7 s.

The stretch had a fault: once epochs took longer than 6 s the leader sealed at once, so a follower's flush, backup or rejoin never got its turn.
The leader now always leaves a gap. The remaining bursts were removed by pacing; see `scale.md`.
