# One report stopped every group's releases

**Found by** an independent tester (a model), with `one_evaluator_stops_all_releases.py`.

**Symptom.** 60 devices had no held-out data. After one report from a further device, every group served the initial model for the 6 days of the run.

**Cause.** The round functions of 0.3.0 offer to evaluate whether or not they have data. The server counted each offer as an evaluator, and any group's report made all groups checked.

**Fix.** A group counts the expected number of requests to clients whose offer nothing confirms, less 3 for each new reporter. Above 12, its share of evaluators counts only confirmed offers:
the update has a held-out loss, or its client is a recent reporter. That share has its own weight, so a task that 0.3.0 stalled recovers as fast as a new one.
Counting only updates with a loss would be simpler, but a client of the low-level API may report and upload none, and would lose the check.

**Tests.** `TestOneReporterDoesNotStopReleases` failed before the fix, for a new and for a stalled task. `TestUpdatesWithLossesKeepAGroupCheckedWhileReportsAreLost` guards the other side.

**Cost.** With seed 1, the groups, gaps, rises and excesses equal those of `f8c3822` to 4 digits on all 7 recorded workloads with reports, and on `dialects` and `languages` without.

The conformance scenario `open_trial` kept its trial open through this bug. Its peers now upload a held-out loss; its assertions are unchanged.
