# Repeated erasures stalled a group's releases

**Found by** an independent tester (a model). With an erasure in every eighth round, `erasures_stall_release.py 5 8 48` had no release in 200 rounds, instead of 116. In `erasures_delay_release.py 8 3 5` one took 25 rounds instead of 1.

**Cause.** It is a regression of the [bound after a loss of the sketches](lost-sketch-exceeds-share.md). Each loss counted a client's deltas before and after it as parallel, so after several every client seemed dominant.

**Fix.** A restart of the sketches keeps the slot's estimated norm instead of its upper bound. The two are equal at a buffer's first loss. A slot's squared norm is then overstated by a factor of at most 2, however many losses there were. The scripts now give 128 and 130 releases, and 1 round.

**Tests.** `TestRepeatedSketchLossesDoNotStallRelease`. `TestParallelDeltasAfterSketchLossDoNotDominateRelease` allowed up to 540 epochs, and now allows 60 with a dominant client and none without.

**Cost.** The bound of 40% outlasts only a buffer's first loss. A client with parallel deltas had up to 48% after two, and 61% after three. `TestParallelDeltasAfterRepeatedSketchLossesDoNotDominateRelease` is an expected failure.

**Not tried.** An erasure could clear only its client's segment, which would keep the bound for all others. It would have to read the vector, and a restore would still lose all segments.
