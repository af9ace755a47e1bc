# One partitioned node silenced the stall alert

**Found by** an independent tester (a model). With publication delays of 128, 127 and 0 s, `AcflPublicationStalled` stayed inactive.

**Cause.** The rule took the minimum over all nodes, and a node that has missed the seal reports 0.

**Fix.** It also takes the minimum over the nodes that know a leader. The maximum would fire for a node that has missed a publication.

**Test.** The second case of `deploy/prometheus/alerts_test.yml` fails without the fix.
`partitioned_node_silences_stall_alert.py` passed 3 of 3 runs with it, and its control passed.
