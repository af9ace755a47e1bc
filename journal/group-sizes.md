# A group's size counts its clients

## Problem

A group's support, the decaying sum of its balance weights, also stood for its size. A balance is the square of a client's gap over the task's active clients.
So pacing overstated a group, idle phones elsewhere made it vanish, and a retirement passed it to an unrelated group. The independent testers `learning` and `user` (models) showed these (R6.3):

| Case | True | Shown |
|---|---|---|
| A paced group of 90 beside an unpaced one of 45 | 0.67 | 0.43 |
| The owner of a locale | A language of 120 | Its paced dialect of 40 |
| Two groups after the larger one's data has changed | 120 and 20 | 36 and 104 |

The size also sets the weight of a group's prior, so a dialect beside idle clients counted as one client, and was pulled toward its language (R3.4).

## Options

| Option | Why not |
|---|---|
| The sum of the balances' square roots, as in 0.4.0 | A gap saturates at three updates for each client, which a paced client exceeds |
| A sketch of client hashes for each group | An error of 6% needs 2 KB for each group in every publication, and holds keys that an erasure must remove |
| A credit in proportion to the gap in time | A client that moves to another group stays in the first for days |
| Exact counts in the ledger | Departures would need its periods of activity for each group |

None of these was run.

## Choice

The ledger adds two numbers to each update: the time since the client's previous update, and that update's group. A client counts 1 at its update, and that fades with the half-life `retire_after_s`.
Its next update removes exactly the remainder. One number for each group therefore equals the sum over its clients, which `TestSizesEqualTheFadedCountsOfTheClientsLastUpdates` checks. A client that is paced to 30 hours counts 0.94 on average.

A split gives the child its share in advance, which the first clients that move use up. Without that a large child would look like a group of five, whose trials need only a majority.
A stored group starts from its share of the support. A private task keeps the support, since only its cohort could be counted.

**Wrong guess: a retirement passes on no clients.** Most retirements end an initial seed whose few clients have moved on, and their next update is then subtracted from the successor.
24 clients were counted as 13. The count is now dropped only if most clients are absent.

**Cost.** About 5 bytes for each update in the ledger, and 10 if the client has moved or is new.

**Tests.** `TestGroupSizesCountDistinctClients`, and the property above.

## Two regressions

The independent tester `dialects` (a model) found these.

- The clients of a retired group were subtracted from its successor when they returned, although they had never been added. A group of 60 had the size 0 for 9 days.
  The successor now keeps their count apart, and they use it up (`TestReturnOfARetiredCommunityLeavesItsSuccessorsSize`).
- After an upgrade, a group of 120 had the size 31, where 0.4.0 showed 133. The first count ignored that release's correction for pacing, and now uses it (`TestStoredGroupWithoutACountBeginsWithItsShareOfTheSupport`).
