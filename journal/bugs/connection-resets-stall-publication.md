# Connection resets on a minority's links stalled publication

**Found by** an independent tester (a model).

**Symptom.** On 12 processes, 5% of the packets on the links of 5 followers were answered with a TCP reset for 30 s. Uploads continued, but no version was published for 21 s;
in the finder's run, for the whole fault of 25 s. No update was lost.

**Cause.** One reset in any transfer fails an attempt. The link check took the better of two short probes and kept no history, so a faulty node often passed it, or was readmitted 10 s later.
A voter that was unreachable at the time of the check was not probed, and so not excluded.

**Fix.** The transport records when the network or the peer ends an established connection. Connections that were open together count once, and timeouts do not count.
After three resets in 30 s the link's probe is divided by 25, so the existing check excludes the node, or makes a leader resign. An unreachable voter with such a link is probed too. No message changes.

With only that change, two faulty nodes with the lowest IDs led in turn (1, 2, 1, 2, 1, 3): each received no probe results, and resigned in favor of the lowest other ID. The successor is now the next ID.

**Measured.** Proxies reset the links of 2 of 5 processes for 35 s, at 25 uploads a second of 20,000 parameters. Each result is one run: the longest time without a new version, and the failed attempts.
In every run all 1,000 receipts were applied exactly once.

| Fault | Before | After |
|---|---|---|
| None | 2.4 s, 0 | 2.4 s, 0 |
| Followers, every 10 ms | 2.4 s, 9 | 2.4 s, 7; 2.4 s, 5 |
| Followers, every 50 ms | 3.6 s, 6 | 3.6 s, 4 |
| Followers, 5% of the packets | 2.8 s, 10 | 2.8 s, 3 |
| The leader and a follower, every 10 ms | 2.8 s, 5 | 2.8 s, 5 |
| The leader and a follower, every 50 ms | 26.4 s, 26; 35.6 s, 25 | 4.4 s, 6; 3.2 s, 7 |

With larger models or 12 nodes the processors were saturated, and even a run without a fault had gaps of 9 to 11 s. There the resets of followers gave gaps of up to 22 s before and 17 s after, which shows little.

**Cost.** A node gets no work for up to 40 s after its last reset, instead of 10 s. Three restarts in 30 s count as resets.

**Cost if all links are reset.** An independent tester (a model) found that the check then excludes nodes that are no worse than the others, or makes the leader resign without a gain.
The probable causes are that only the links that have reached three resets are divided, and that a link without a probe result counts as fast. Each result is one run of the tester:

| Fault on every link | Before | After |
|---|---|---|
| 5 nodes, a reset about every 12 s and one burst, for 90 s | 68 versions, a gap of 8.6 s, no node excluded at the end | 75, 5.5 s, 2 excluded, 1 resignation |
| 7 nodes, likewise, for 120 s | 46, 12.9 s, none | 82, 7.1 s, 3 excluded, 1 resignation |
| 5 nodes, a reset about every second, for 60 s | 32, 4.9 s, no resignation | 35, 4.9 s, 3 resignations |
| 5 nodes, about every 0.5 s, for 50 s | 17, 13.8 s, no resignation | 13, 18.8 s, 3 resignations |

This breaks no promise, so it is no known issue: publication continued, every receipt was applied exactly once, and an excluded node still votes, stores fragments and serves.
In three further runs, two of which excluded nodes, none was excluded 45 s after the last reset. The remaining nodes do the excluded ones' work; the loss of capacity at saturation was not measured.
To avoid the cost, the probe would have to report each link's count of resets, so that the leader compares counts instead of applying a threshold. That was not attempted.

**Limit.** Resets that are over 15 s apart exclude no node. Each fails one attempt.

**Attempted, not merged.** An owner made up to three calls for a failed fetch, and named the worker in its reply. The leader suspected a worker that two owners had reported.
That passed the tests, but did not cover the leader's own calls, and two faulty owners could exclude a healthy worker.

**Not attempted.** Counting the worse probe, or accumulating exclusions, also excludes healthy nodes after a brief stall.

**Tests.** `TestConnectionResetsOfOneFollowerDoNotStallPublication` resets every fetch and no probe, and failed 99 of 100 runs without the fix. In the other, the leader's `GetSamples` call shared the reset connection,
so the leader suspected that worker. That is why the test was intermittent as an expected failure.
Also `TestLinkIsUnstableAfterThreeRecentResets`, `TestTimeoutsAndLocalResetsLeaveLinkStable` and `TestSuccessiveResignationsReachEveryNode`.
