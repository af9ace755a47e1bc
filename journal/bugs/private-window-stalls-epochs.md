# The end of a private window could stall its task

**Found by** independent testers (models).

**Symptom.** With 96 groups of 2.5 million parameters and a window of 10 s, publication stalled after about 52 s. A private task without disk space for a release stalled at the end of the next window, and so kept wiped nodes from voting.

**Cause.** Two windows cannot share a sum. So the epoch that ended a window had to release every sum of the previous one: without a budget, and without the option to defer.

**Fix.** While any sum awaits its release, the leader counts task time only up to the last millisecond of the open window. Epochs continue, with their updates and operations, and release within their budget.
A window then lasts longer than `window_s`, which spends the privacy budget more slowly. The time is not made up later, since that would expire the clients' tickets.

`flush --advance` proposes its own seal, and at first bypassed that limit. It now publishes epochs without elapsed time until the sums are released, and returns `unavailable`,
without advancing the time, if one of them releases none (`TestAdvanceStallsNoPrivateTaskWhoseReleaseFails`). Such a flush costs at least one more epoch.

**Limit.** A group whose release always fails holds the window of all groups, until the operator rolls it back.

**Tests.** `TestEpochThatClosesWindowKeepsReleaseBudget` was an expected failure, and now takes the leader's limit. `TestPrivateWindowStaysOpenWhileReleaseFails` timed out without it.
