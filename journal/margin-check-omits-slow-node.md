# The margin check did not name the slow node

**Found by** the independent tester `recovery` (a model).

**Symptom.** With 667 uploads a second and 100 ms added to each fsync of one follower, 20 of 22 calls of `acfl cluster status` failed. The error named only the healthy ingress.

**Cause.** The ingress waits for its margin fragments (payload-without-margin.md), and `WaitForMargin` returned only the timeout.

**Fix.** The error lists the voters that lack a fragment of the awaited payload, and docs/operations.md gives the remedy.

**Cost.** The command still fails for as long as the node is slow under load. Skipping that node was rejected, because a success would no longer show that the payloads have their margin.

**Test.** `TestProbeNamesNodeThatLacksFragments`.
