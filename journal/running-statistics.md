# Running statistics

## Problem

The coefficients of an epoch sum to about 1.5, and stale deltas add to that. With a BatchNorm variance of 1 and 12 clients that all report 0.05,
a cluster of 0.1.1 served -0.37 after one epoch. Deployed clients upload only `value - served`, so the value is known only together with its base.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Clients upload values | Does nothing for deployed clients |
| Limit the sum of an epoch's coefficients to 1 | Two epochs of deltas from the same base still give 1 - 2 × 0.95 |
| Put the base statistics in the ticket | Tens of kilobytes in a header |
| Keep the statistics of every version | One vector for each release of each group, for the lifetime of a ticket |
| Keep the served statistics constant until enough clients have trained from them, and ignore the statistics of other updates | The quickest clients decide |

A mean needs few samples, and the quickest clients measured theirs under the newest weights, so that cost is small.
If all clients are 6 h late, a round takes 6 h.

## Result

The cluster above was restarted on its data with this rule, and kept its task ID. Python clients of 0.1.1, with `i8` encodings and delays of 0 to 3 epochs,
were then served 1, 1, and 0.05 in each of the remaining 12 epochs. Named and positional tensors gave the same values.

## Details that the design forced

- Statistics are served as F32. From a rounded base, `base + delta` is not the client's value.
- Deployed clients still quantize the delta. One `i8` scale for a vector can round a variance below 0, hence the limit on its fall.
- Recognition by name stays out of the task ID, which is recomputed at every start. Explicit entries are part of it.
- Flower's signature takes finite differences along the sketch's weights, those of the statistics included. Zeroing them would move the signatures of a stored task, so positional statistics keep theirs.

## Outliers

With the plain mean of 0.2.0, one client of 21 with unnormalized inputs cut a model's accuracy from 79% to 30%, and zero updates counted as contributors.

| Option | Objection |
|---|---|
| Clip each delta to a multiple of the served value | An honest first variance can be 9e6 where the initial model has 1 |
| Clip to the median norm, as for other deltas | One channel of 9e6 sets the norm, so an outlier can still ruin the channels near 1 |
| Sum unit directions, and scale by the median norm | The same, and a weight above 1 overshoots, so a variance can become negative |
| Keep each client's delta, and clip each element around its median | Costs up to 24 times the statistics' size, which is small beside a model |

Only the last was built. It needs no scale, and its result lies within the reported values.
