# The recommended clip norm fired an alert

**Found by** an independent tester (a model).

**Symptom.** A private task whose `clip_norm` is 0.6 times the median norm clipped 86% of its deltas, which met the condition of `AcflGroupNotLearning` permanently.

**Cause.** The fix in private-task-alert.md exempted private tasks only from the clause on unreleased updates.

**Fix.** In a private task, only the excluded share counts. No other rule reads the clipped share.

**Cost.** No alert reports a `clip_norm` that is far too low.

**Test.** The case "clipped updates cause an alert only without privacy" of `deploy/prometheus/alerts_test.yml` fails without the fix.

**Reruns.** The finder's script showed the bug before the fix, and passed twice after it. Its control passed.
