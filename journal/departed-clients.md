# Departed clients

## Problem

A balance is `(gap / 3N)²`, and `N` counted every client ever seen. The [aggregator](aggregator.md) raises its own weights again, but the support and the centroids use the balance,
and the chance of being asked to evaluate uses its square root. The prior's precision and a trial's number of reports follow `N` itself.

`TestBalanceStaysLevelWhileTheFleetIsReplaced` replaces each phone after half a year. Its mean balance, first updates included:

| `N` | First half year | After 1 year | 2 | 5 |
|---|---|---|---|---|
| Every known client | 0.120 | 0.066 | 0.028 | 0.009 |
| **The active clients** | 0.153 | 0.150 | 0.151 | 0.149 |

So after five years a centroid needed 13 times as many updates to follow a drift. I did not measure the effect on a loss.

## Options

| Option | Verdict |
|---|---|
| Delete old records | They are the only deduplication |
| Estimate `N` from the gaps | A few very busy clients would set it |
| Scan the table periodically | Not in a deterministic state machine with 20 million records |
| **Count the clients of the last two periods, by the index of their last update** | Chosen: five integers, and exact |

A period lasts 14 days, so that a phone that reports every week never departs. A sudden loss of most phones shows only after up to 28 days, so the aggregator keeps its own correction.
An upgraded ledger starts with no departed client.
