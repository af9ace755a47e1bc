# Connection resets on a minority's links stall publication (open)

**Found by** the independent tester `history` (a model).

**Symptom.** On 12 processes, 5% of the packets on the links of 5 followers were answered with a TCP reset for 30 s. Uploads continued, but no version was published for 21 s;
in the finder's run, for the whole fault of 25 s. No update was lost.

**Cause.** One reset in any transfer fails an attempt. The link check takes the better of two short probes and keeps no history, so a faulty node often passes it.
Two consecutive checks each excluded 3 of the 5 nodes, and the second readmitted two that the first had excluded.
A failed fetch of partial sums makes the leader suspect the owner, not the worker, so that worker stays in the next attempt.

**Not attempted.** Each candidate changes the choice of nodes under every link fault and overload, and needs the full fault schedules:

- Counting the worse probe, or accumulating exclusions, also excludes healthy nodes after a brief stall.
- An owner could repeat a fetch after a reset, and report the worker whose fetch failed. The leader would then count that link as degraded for some time. This is the most promising.

**Test.** `TestConnectionResetsOfOneFollowerDoNotStallPublication` is an expected failure. To be deterministic it injects the worst case: resets of every fetch and of no probe.
