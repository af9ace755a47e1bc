# A node that missed membership changes never learned the members

Found by independent testers (models). A node that was down while its peers were exchanged stayed `starting`. With one
more fault, a running majority elected no leader.

## Cause

A node learned memberships only from replies to its own polls, which went only to its stored members.

## Fix

A starting node also polls its configured peers. A poll carries the sender's membership, which a node without a reachable leader adopts from a voter.
The leader polls each reachable member that sends it no Raft message, so the configuration file need not be current.

## Tests

Failing without the fix: `TestNodeRejoinsAfterAllItsPeersWereExchanged`, `TestNodeVotesForMemberThatWasAddedInItsAbsence`.
