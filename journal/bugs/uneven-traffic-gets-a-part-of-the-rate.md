# Clients that use few nodes got only a part of the rate

**Found by** the independent tester `links` (a model), by reading. 0.4.0 has it for invitations, and [the limit on rounds](../round-budget.md) extended it to clients without one.

**How it showed.** With all traffic on one of three nodes, that node admitted 24 of the 58 rounds that the cluster's limit allowed. On twelve nodes it would be a ninth.
The limit after congestion and the invitations under `quota.max_updates_per_second` were divided in the same way. A node that is down was no problem: only those that answer count.

**Fix.** A node's part of the rate is its part of the last sealed updates, or an equal one if that is larger. The ledger names each update's ingress, so no message changes.
Under an overload of all nodes the parts are equal, because they follow the accepted updates and not the requests.

**Rejected without a run.** Parts by the number of requests would let one client's flood take those of the other nodes.
Giving each node all that the others leave unused would admit the whole rate on every node when a burst begins.

**Cost.** The parts add up to less than 2 instead of 1, and exceed 1 for an epoch or two after the traffic has moved. The ledger's count then lowers the rate of each node.
`quota.max_check_ins_per_second` and `pacing.max_group_updates_per_hour` are still divided equally.

**Test.** `TestNodeThatGetsAllUploadsAdmitsTheWholeRate` failed before.
