# A process on a copied data directory displaced the member

Found by an independent tester (a model). A copy of a follower's directory, run for 5 s on other ports, cut the follower off while it still
reported ready. Copies of all nodes made the live nodes discard their ledgers.

## Cause

A poll stored any higher incarnation number as a fence. The copy starts the next incarnation, so the peers fenced the live process, which took the
fence for proof of a rollback.

## Fix

Before it stores a member's fence, a peer probes the member's registered address and requires the same Raft ID and incarnation. No answer is a refusal
too: otherwise a copy would displace a member that is paused or restarting.

A start costs one more round trip, and a peer that cannot dial the node now counts as silent. Nodes of 0.3.0 still store a copy's fence, and two
processes of 0.3.0 cannot be told apart. A cluster that has already discarded a majority of its ledgers is not repaired.

## Tests

Failing without the fix: `TestProcessOnCopiedDiskDoesNotDisplaceMember`.
