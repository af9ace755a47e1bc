# Connection resets on a minority's links stalled publication

**Found by** the independent tester `history` (a model).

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

**Limit.** Resets that are over 15 s apart exclude no node. Each fails one attempt.

**Attempted, not merged.** An owner made up to three calls for a failed fetch, and named the worker in its reply. The leader suspected a worker that two owners had reported.
That passed the tests, but did not cover the leader's own calls, and two faulty owners could exclude a healthy worker.

**Not attempted.** Counting the worse probe, or accumulating exclusions, also excludes healthy nodes after a brief stall.

**Tests.** `TestConnectionResetsOfOneFollowerDoNotStallPublication` resets every fetch and no probe, and failed 99 of 100 runs without the fix. In the other, the leader's `GetSamples` call shared the reset connection,
so the leader suspected that worker. That is why the test was intermittent as an expected failure.
Also `TestLinkIsUnstableAfterThreeRecentResets`, `TestTimeoutsAndLocalResetsLeaveLinkStable` and `TestSuccessiveResignationsReachEveryNode`.
