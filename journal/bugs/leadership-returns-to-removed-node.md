# The leadership returned to the node that was being removed

**Found by** 1 of 191 random fault schedules, which kept no log. The cause came from schedules with only additions, removals, bit flips and flapping links.

**Symptom.** After connection resets, the removal of a recently added node did not end in 40 s. Uploads and epochs continued, and nothing was lost.

**Cause.** Two rules moved the leadership in opposite directions. A leader that was to be removed transferred it first. A link counts as
[unstable](connection-resets-stall-publication.md) for 30 s after its resets, so only the new nodes had good links, and each successor resigned in their favor after 0.54 s.
The request's backoff had by then grown to seconds, so every attempt found the same leader.

**Fix.** A removal no longer depends on who leads: the leader prepares and commits its own, and Raft steps down when it applies that. The next leader runs the second preparation.
That state was already reachable, if the node was elected between the proposal and the commit.

**Cost.** An election replaces the transfer. It ends within one election timeout, since the followers count a removed leader as unreachable.

**Not chosen.** Repeating the request at once would leave the successor 0.54 s for two epochs. A node that refused the leadership would make each successor resign in turn.

**Wrong guesses.** A chunk that a simulated hole had destroyed, and a restarted node that never left `starting`.

**Measured.** Schedules of 120 s on 4 nodes, with `-faults add-and-remove+flapping,bit-flip+flapping,add-and-remove` and simulated holes:

| | Schedules | Membership changes | Over 15 s | Timeouts at 40 s | Longest |
|---|---|---|---|---|---|
| Before | 42 | 1,574 | 4 | 2 | |
| After | 65 | 2,536 | 0 | 0 | 11 s |

**Tests.** `TestRemovalEndsAlthoughLeadershipReturnsToRemovedNode` fails without the fix. `TestRemovedLeaderIsReplacedWithinElectionTimeout` and
`TestElectionFollowsRemovalOfLeaderThatOnlyItHasApplied` cover the election.

**Limit.** `member replace` of a running leader still transfers first. It needs no preparation, so its next attempt, 0.1 s later, suffices.
