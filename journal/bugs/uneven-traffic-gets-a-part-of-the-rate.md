# Clients that use few nodes got only a part of the rate

**Found by** the independent tester `links` (a model), by reading. 0.4.0 has it for invitations, and [the limit on rounds](../round-budget.md) extended it to clients without one.

**How it showed.** With all traffic on one of three nodes, that node admitted 24 of the 58 rounds that the cluster's limit allowed. On twelve nodes it would be a ninth.
The limit after congestion and the invitations under `quota.max_updates_per_second` were divided in the same way. A node that is down was no problem: only those that answer count.

**Fix.** A node's part of the rate is its part of the last few hundred sealed updates, less two standard errors, or an equal one if that is larger. The ledger names each update's ingress, so no message changes.
Under an overload of all nodes the parts are equal, because they follow the accepted updates and not the requests.

**Failed attempt.** I first took the part of the last epoch alone. The independent tester `quotas` (a model) showed that with 8 updates an epoch on 12 nodes that is noise:
under even traffic the nodes invited up to 1.8 times a quota, and 45% of the invited uploads were refused, against 1% before. With the mean it is 6% in one run, and 7% on a single node.

**Rejected without a run.** Parts by the number of requests would let one client's flood take those of the other nodes.
Giving each node all that the others leave unused would admit the whole rate on every node when a burst begins.

**Cost.** A busy node reaches its part only after some hundred updates, and four busy nodes of twelve get 85% of the rate. The parts add up to less than 2 instead of 1, and exceed 1 for a few hundred updates after uneven traffic has become even. The ledger's count then lowers the rate of each node.
`quota.max_check_ins_per_second` and `pacing.max_group_updates_per_hour` are still divided equally.

**Test.** `TestNodeThatGetsAllUploadsAdmitsTheWholeRate` failed before. `TestBusyNodesDivideOneRateWhateverTheEpochsSize` covers the noise.
