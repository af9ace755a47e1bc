# Connection resets on a minority's links stall publication (open)

**Found by** the independent tester `history` (a model).

**Symptom.** On 12 processes, 5% of the packets on the links of 5 followers were answered with a TCP reset for 30 s. Uploads continued, but no version was published for 21 s;
in the finder's run, for the whole fault of 25 s. No update was lost.

**Cause.** One reset in any transfer fails an attempt. The link check takes the better of two short probes and keeps no history, so a faulty node often passes it.
Two consecutive checks each excluded 3 of the 5 nodes, and the second readmitted two that the first had excluded.
A failed fetch of partial sums makes the leader suspect the owner, not the worker, so that worker stays in the next attempt.

**Attempted, not merged.** An owner made up to three calls for a fetch that failed with `ErrUnreachable`, and then named the worker in a new field of `AdvanceSeedsReply`.
The leader suspected the owner, and also the worker once two different owners had reported it within 10 s. One report must not suffice:
the loss of a worker clears the suspicion of owners, so one faulty owner would exclude one healthy worker in each attempt.

With this change the test below passed 10 of 10 runs, and `internal/epoch`, `internal/serve/node` and the short run of `internal/tools/faulttest` passed once.
It changes the choice of nodes under every link fault, and its validation was not completed:
there is no result on real processes or from the full fault schedules. Resets of the leader's own calls would still fail an attempt, and two faulty owners could exclude a healthy worker.

**Not attempted.** Counting the worse probe, or accumulating exclusions, also excludes healthy nodes after a brief stall.

**Test.** None. The expected failure of 3431f82 injected resets of every fetch and of no probe. It was removed, because in one run the flush succeeded, for an unknown reason.
