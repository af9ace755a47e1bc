# The chart could not stop deleting backups with `--reuse-values`

**Found by** the independent tester `buckets` (a model), with Helm 4.2.0. The value `backup.keep` is new since 0.4.0.

**How it showed.** After an installation with `backup.keep=3`, `helm upgrade --reuse-values --set backup.keep=null` succeeded and left `--keep=3`.

**Cause and fix.** Helm apparently drops a null that meets a reused value, and the schema refused 0. It now accepts 0, which `values.yaml` names instead of null.

**Test.** `TestChartAcceptsEmptyValuesAndTheConditionOfAParent` failed before. **Cost.** None.
