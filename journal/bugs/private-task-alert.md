# A healthy private task fired an alert

**Found by** an independent tester (a model). `AcflGroupNotLearning` fired for a private group with over 100 updates in its window.

**Cause.** The rule expects a release every 30 minutes, and a private task releases once in a window.

**Fix.** That clause excludes the tasks that have `acfl_privacy_window`.

**Test.** The third case of `deploy/prometheus/alerts_test.yml` fails without the fix.
`healthy_private_task_fires_alert.py` still reports the bug, because it gives promtool only three of the node's metrics.
A copy that also gives it `acfl_privacy_window` passed 3 of 3 runs, and its control passed.
