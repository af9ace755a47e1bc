# What the ledger holds, and who computes an epoch

## Problem

An update must be applied exactly once although any node may die at any step, and the arithmetic must not
all land on the leader. The choices below were made by reasoning, before anything ran; none was measured
against its alternative.

## Choices

**One sealed epoch at a time.** A queue of sealed epochs would let accepts continue to be cut into small epochs
while publication is behind. But epoch e+1 needs the seeds of epoch e, so nothing runs in parallel, and the payload
fence (stamp + 1) would then expire attempts during every stall. With one sealed epoch the open one simply grows,
and a larger epoch costs less for each update.

**Coefficients come from the ledger, not from the payloads.** The step rule needs the epoch's total mass and its
median norm. A first round of messages could gather them. Instead `Accept` carries about 50 opaque bytes (norm,
distance, base mass), and every node computes the same plan. A worker that replaces a dead one needs nothing from it.

**Owners pull partial sums.** With pushes, an owner must decide which of two partial sums for one slice to keep after a
takeover. With pulls, the leader's request names exactly one worker for each slice.

**Operations have random IDs.** The first design was a compare-and-swap on an operation counter. It fails when a node
installs a snapshot over the first application of its own proposal: it then sees only the rejected repeat, tries again,
and a split happens twice. An ID that the ledger remembers has no such case.

**A backup pairs the client table at `Seal` with the catalog at `Publish`.** One snapshot at an arbitrary index holds
clients whose updates are in no model yet, so a restore would lose acknowledged updates and still deduplicate their
resends. Copying the pending payloads would fix that, but races with their collection and puts single updates into a file
that is kept for months.

**Task time instead of wall time.** With wall time, a leader whose clock is days ahead retires every quiet group, and
so does a long outage. `Seal` carries the leader's monotonic interval instead. A replay adds simulated time through the
same field, so the simulator tests the real retirement rule.
