# A full body budget completed no upload

**Found by** an independent tester (a model).

**Symptom.** Of 1,000 phones that uploaded 1.4 MB at 64 KiB/s, none finished in 120 s. A busy task also evicted every upload of a quiet one.

**Cause.** A new body evicted the oldest one that was over a second old, whatever its rate and task. That is the body nearest to completion.

**Fix.** A body is evicted only if its mean rate is under `limits.min_bytes_per_second`, or it has paused for about as long as it was arriving, and not while its task is within its share, unless by that task.
It reserves its declared length once its first 4 KiB have arrived, so the excess is refused before a phone has sent much. Headers alone still reserve only 4 KiB.
The protected age rose from 1 to 3 s: at the minimum rate a TLS record takes 2 s, so such a sender looked stalled.

**Rejected.** Letting older bodies evict younger ones also guarantees progress, but refuses a body after much of it was sent.

**Cost.** Authenticated clients that stall on purpose hold memory more cheaply: 4 KiB holds a body's length for 3 s, where a quarter of the body held it for 1 s.
The limits for each client bound that. A body without `Content-Length` can still be refused when it grows.

**Tests.** `TestFullBudgetCompletesItsBodiesAndRefusesTheOthersEarly` and `TestBusyTaskEvictsNoBodyWithinAnotherTasksShare`, which failed before the fix.

**Reruns.** Each of the finders' scripts showed the bug on f8c3822, and passed three times after the fix. The controls passed.
