# The limit on updates refused the uploads of invited phones

**Found by** `scripts/measure_zone_loss.py` with `--paced`, and the independent tester `limits` (a model).

**How it showed.** After the loss of a zone, the p99 of a fleet that obeyed its deferrals was 31 to 41 s. Under overload the goodput oscillated, and a restarted node admitted ten times the others' rate.

**Cause.** Invitations and uploads had one budget. Uninvited check-ins were limited by a count that is seconds late. Each node derived its rate only from the epochs that it had seen.

**Fix, cost and failed attempts.** [Limiting rounds, not uploads](../round-budget.md). The first fix also took a constant latency for congestion, and that part is removed.

**Tests.** These failed before: `TestInvitedUploadsPassTheLossOfAZone`, `TestOverloadKeepsTheGoodputAndRefusesNoUpload`, `TestUninvitedRoundsAreLimitedBeforeTheirUploadsArrive` and `TestRestartedNodeAdmitsNoMoreThanTheOthers`.
