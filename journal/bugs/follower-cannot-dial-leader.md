# A follower that could not dial its leader stayed ready

Found by an independent tester (a model). With only the follower's connections to the leader cut, it passed `/readyz` for 45 s, and each
request failed after 5 s.

## Cause

The leader's heartbeats kept arriving, and readiness required only a known leader and any reachable majority.

## Fix

A leader that the node cannot call counts as none, so after the 2 s that requests wait for an election, the node refuses at once.

## Tests

Failing without the fix: `TestFollowerThatCannotDialItsLeaderIsNotReady`.
