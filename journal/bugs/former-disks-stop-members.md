# Former disks made a healthy cluster set its ledgers aside

**Found by** an independent tester (a model). A cluster had replaced all its disks. Images of the former ones, which had run as a cluster of their own, then started on other hosts. All three live nodes renamed their stores to `diverged` and exited, in 2 of 2 runs. 0.3.0 has no such check, and was unaffected.

**Cause.** [The check for diverged histories](diverged-node-keeps-serving.md) counted conflicts by node ID. It recorded them from any poll or message, although only a member's process is confirmed at its registered address.

**Fix.** An unrequested conflict counts only if its sender's Raft ID is a member's. The reply to a node's own poll comes from a registered address, and counts as before.

**Rejected.** Counting only members' Raft IDs in replies too: a diverged node would not stop once its peers had replaced their disks.

**Cost.** A conflict with a member that the node does not know yet shows one poll later.

**Tests.** Both cases of `TestConflictsOfFormerDisksStopNoMember` failed before. The tester's script leaves the live cluster ready in both its variants and its control.

**Regression of the fix.** An independent tester (a model) showed that a diverged follower whose peers had both been wiped stayed `serving`: it had a reachable leader, so it never polled. An uncounted conflict now starts a round of polls. The test asserts that round, and in the tester's script the node stops within 1.5 s.
