# One client could reserve the whole body budget

**Found by** a review of the code (by a model).

**Symptom.** Sixteen uploads of one client, each stalled after 4 KiB, filled a budget of eight bodies, and another client got 503. Shown in a test.

**Cause.** [Each body reserves its declared length](full-body-budget.md) after 4 KiB, and a client may have 16 requests.

**Fix.** Only a request that was its client's only one at admission does so. The others grow with their bytes, beyond the preallocated quarter of the budget.

**Test.** `TestStalledUploadsOfOneClientDoNotFillBudget`.

**Cost.** One atomic load for each request. A client's second concurrent body can be refused late. Each authenticated identity can still hold one body's length for 3 s, because until then it cannot be told from a phone at the minimum rate. Expected failure: `TestStalledUploadsOfManyClientsDoNotFillBudget`.

**Failed attempt.** An HTTP/1 body that found the budget full waited up to 3 s, until the stalled ones could be evicted. The test still failed: the other stalled
bodies wait too, and take the freed space. They and a complete body have sent the same 4 KiB when the node must decide, and deciding later contradicts
`TestFullBudgetCompletesItsBodiesAndRefusesTheOthersEarly`. A waiting HTTP/2 body would also fill its flow-control window outside the budget.
