# A large update was never accepted over slow links

**Found by** the independent tester `boundaries` (a model). Four idle nodes with links of 300 Mbit/s answered every `f32` update of the largest model with `outcome_unknown`. Release 0.4.0 did too.

**Cause.** Three limits ignored the size: the request's 5 s, a store call's 10 s, and the rule that a payload is accepted within two epochs, which was 2 to 4 s.

**Invariant.** Each limit on an upload's duration grows with its bytes.

**Fix.** A request gets a second for each 4 MiB, up to 30 s. `payload.EstimateReplicationDuration`, at 10 MiB a second, extends the store call. The interval stretches to that time for an `f32` update.
A later stamp for a large payload would have needed no longer epoch, but the ledger relies on no stamp exceeding its epoch. Delaying the seal only while such an upload runs would have needed a new message.

**Failed attempt.** The first fix made that time the minimum of every epoch. The independent tester `resets` (a model) showed that it capped the steps: a flush of 27 groups of the largest model took 343 s instead of 53.
So it is now one more reason of the existing stretch, which neither a flush nor a backlog of steps waits for.

**Cost.** The default interval grows from 5.2 million parameters, to 12.8 s for the largest model. **Left.** During a flush or such a backlog, a large upload over a slow link can still fail, and is repeated. That has an expected failure.
The new test file had replaced one of the same name; the reviewer of the tests (a model) noticed, and that test is back as `upload_space_test.go`.

**Result.** The tester's script accepted no upload before, and now 6 of 6, in 12 to 15 s each. With the first fix one had failed, on a loaded machine.

**Test.** `TestLargeUploadIsAcceptedOverSlowLinks` fails without either the longer request or the longer epoch. `TestFlushOfLargeModelDoesNotWaitForTheStretchedInterval` fails with the first fix. `TestTimeoutCoversTheReplicationOfALargeBody` holds the request's bounds.
