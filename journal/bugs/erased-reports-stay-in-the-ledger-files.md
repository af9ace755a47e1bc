# An erased client's reports stayed in the ledger's files

**Found by** the independent tester `access` (a model), as the remainder of its finds on erasure.

**How it showed.** After an erasure, a reported loss was still in `ledger/store` of every node, for an unbounded time.

**Cause.** Three places kept it until later writes displaced it: the Raft log (64 MiB), Pebble's tables (until a compaction), and up to five obsolete WALs that Pebble kept for reuse. In a small task that takes months.

**Invariant.** A node's files hold no applied command and no replaced value from before its last purge, and a running node purges every hour.

**Fix.** The purge drops the applied entries that no reachable peer needs, and compacts the whole database. Obsolete WALs are deleted at once; the store never reused their content anyway.
The purge does not depend on an erasure, so it has no state, and also covers published updates and deleted tasks.

**Cost.** Each node rewrites its database once an hour: about 200 MB at 2 million clients (computed), which the ledger's disk reserve covers.
A node that is down at that time returns through a snapshot, and so without the comparison of its entries. A node that never runs for an hour never purges.

**Rejected.** A purge after each erasure: a fleet erases continuously, so the database would be rewritten all the time. The expected failure waited two minutes, which nothing had promised; the test now waits for the stated hour.

**Test.** `TestErasedLossesLeaveTheLedgerFiles`, with one loss in a table and one in a WAL. It also fails if only the deletion of the WALs is left out.
