# `acfl cluster status` succeeded with a dead member

Found by an independent tester (a model). Through one endpoint the command exited with 0 while a member was dead, although the membership
and upgrade procedures wait for that status.

## Cause

The command checked only the endpoints that it was given, and did not compare them.

## Fix

The command asks each endpoint to probe every member. A member counts if it votes, is ready, completes a linearizable read and names the same leader.
The endpoints must also agree on the cluster ID and the leader. The existing `reachable` flag was not enough, since a starting or recovering node is
reachable. The probe is a query parameter, so that a plain status never waits for a peer. For a node of 0.3.0, only its reachability and role are
known.

## Tests

Failing without the fix: `TestClusterStatusThroughOneEndpointFailsWithDeadMember`, `TestClusterStatusFailsForEndpointsWithDifferentLeaders`.
`TestProbeReportsReachableMemberThatDoesNotServe` covers the probe.
