# The status failed on a saturated, healthy cluster

**Found** in the overload runs of 0.4.0 (K50).

**Symptom.** `acfl cluster status` sometimes failed because a member's check of its payloads timed out. Rolling restarts wait for that command.

**Cause.** With an odd number of voters a member waits for the margin fragments of its recent uploads. It waited 1.5 s, and they take longer under saturation.

**Fix.** It waits up to 7 s, which stays below the timeout of a delivery. A pending repair still fails the check after 1.5 s, and an endpoint that
does not answer after 3 s, so a broken cluster is reported as fast as before.

**Not changed.** The command still fails for a node that has withdrawn as too slow. Stopping another node is unsafe then.

**Not measured.** The effect on a saturated cluster of processes; the test has simulated time.

**Test.** `TestProbeWaitsForFragmentsOfSaturatedNode`, with syncs of 3 s, failed without the fix.
`TestProbeNamesNodeThatLacksFragments` used that delay, and now has one above the new limit.
