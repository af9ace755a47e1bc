# A voter that awaited a snapshot reported ready

Found by an independent tester (a model). During a transfer of about 9 s the node passed `/readyz`, and each request failed after 5 s.

## Cause

The lag meter learned the leader's commit index only from appends, and the leader sends none to a follower that needs a snapshot.

## Fix

Each envelope carries the sender's applied index, which the meter takes from heartbeats. The chunks of a snapshot above 4 MiB also count as lag at
once, which covers a leader of 0.3.0.

## Tests

Failing without the fix: `TestVoterLagsWhileItAwaitsSnapshot`.
