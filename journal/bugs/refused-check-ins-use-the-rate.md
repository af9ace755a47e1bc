# Check-ins that begin no round used up the rate of rounds

**Found by** the independent tester `links` (a model), by reading. [The limit on rounds](../round-budget.md) caused it.

**How it showed.** After two slow epochs, 100 check-ins with another task's ID made a node refuse its eligible clients. Blocked, ineligible and deferred clients were charged too,
so with a `traffic_share` of 0.1, nine tenths of the rate would go to clients that never upload.

**Invariant.** A round stays charged only if the reply to its check-in lets it upload.

**Fix.** A check-in that fails or is deferred is refunded. Charging only after the checks would be simpler, but those follow a ReadIndex, and all check-ins that wait for it would pass.

**Cost.** None. An ineligible client is still refused while the limit binds, since it too downloads a model.

**Test.** `TestCheckInsThatBeginNoRoundUseNoRate` failed before.
