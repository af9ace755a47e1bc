# The chart failed under a ResourceQuota, and refused common values

**Found by** the independent tester `reports` (a model): R7.2.

| Symptom | Cause | Fix |
|---|---|---|
| A quota would refuse every node's pod and `helm test` | Two containers had no resources, and the backup no limit | The init container has the node's, which adds nothing to the pod's. The two jobs have defaults, and `jobResources` for a quota on `limits.cpu` |
| `enabled: true` of a parent chart was refused | The schema forbids unknown keys | It has that key |
| An empty `nodeSelector:` failed, as did `service:` and others | Helm deletes a null value | The templates and the schema accept null for every optional value. The network policy stays on |
| From the tester's reading: no bucket with a private authority | No volume for `AWS_CA_BUNDLE` | `backup.caSecret` |
| The tester `procedures` (a model): with one pod down, the documented rolling restart ended the quorum | It deleted the first pod before any test, and the chart could not pass the `--trust-disk` that the alarm named | It tests first, and `trustDisk` sets the flag of one node |

`scripts/check-chart` now installs the chart under a quota on a real control plane, and passed.

**Cost.** The backup's container now has a memory limit of 2 GiB.

**Tests.** `TestEveryContainerHasRequestsAndLimits`, `TestChartAcceptsEmptyValuesAndTheConditionOfAParent`, `TestRollingRestartStopsNoNodeWhileTheTestFails`, `TestOnlyTheNamedNodeTrustsItsDisk`.
