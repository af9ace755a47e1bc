# The guard of `member remove` counted addresses

Found by independent testers (models). `member remove` right after `member replace` was accepted while the replacement
was empty. The remaining voters were the leader and a lost disk, so the quorum was gone permanently. A full disk passed the guard too.

## Cause

The guard tested whether the transport reached the member's address, and only before a preparation that can take minutes.

## Fix

The leader commits a barrier, and counts a voter only if its Raft ID acknowledges a new entry within 2 s. It does so before and after the preparation.
This needs nothing new of the peers, so it covers followers of 0.3.0. A probe of the Raft ID, which the testers suggested, would still count a node
that is `starting`. The choice of a leader's successor had the same mistake, and now prefers a voter with recent Raft messages.

A removal or replacement costs two more log entries, and a refusal takes 2 s.

## Tests

Failing without the fix: `TestRemovalCountsOnlyDisksThatAcknowledge`.
