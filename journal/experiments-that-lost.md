# Proposed fixes that lost, and a check of missed dialects

The independent reviewer `triage` (a model) proposed these experiments.

## Deleting the moves of a group that is too small to release (K41)

Each such move reveals about 3 bits about one update. Without the moves the leak's test passes, and the registry offers those clients a covering entry instead.
The recorded workloads have no community of under 5 clients, so they cannot show the cost. These are the errors of two such communities beside two languages of 60 devices, in process, with the device rule. Local training has 0.30.

| Community of 4 devices | With the moves | Without |
|---|---|---|
| 0.5 from one language | 0.48 | 0.50 |
| 0.25 from the midpoint of both | 0.26 | 0.68 |

The second then ends worse than with no federation, so the moves stay, and so does the expected failure.

## Holding out any number of copies (K20)

Copies were held out together whenever they were at most an eighth of the cohort. `TestFourCopiesDoNotSplitCommunity` still failed, since the search also tests parts of 16 clients.
Without that condition a community of identical clients could not be predicted from anyone. Thirty data sets of five clients each are the same signatures as thirty communities without noise,
so only their losses tell them apart. The rule is unchanged.

## A wider row limit (K29)

Stale releases may widen the limit on a row's step 4 times. One run had gained 0.008 with 10 times. These are the mean gaps of nightly `languages`, with the learning code of `23c4aab8`:

| Seed | 1 | 2 | 3 | 4 | 5 | Mean |
|---|---|---|---|---|---|---|
| 4 times | 0.1641 | 0.1526 | 0.1586 | 0.1552 | 0.1572 | 0.1575 |
| 10 times | 0.1627 | 0.1546 | 0.1562 | 0.1540 | 0.1547 | 0.1564 |

The gain is 0.001, with a standard error of 0.001, and [a wider row limit has never helped the LSTM](step-control.md#what-the-losses-may-control). It was not kept.
The seeds alone span 0.012, so the 0.007 by which seed 1 was behind 0.3.1 (0.156, 0.157 and 0.155, as recorded) is within this workload's noise.

## A dialect without a group (K17)

With 200 tokens a client, three dialects of 20 clients at 0.1 nats got no group. They were still 0.28 to 0.31 nats better than local training. `TestDialectWithoutAGroupStillBeatsLocalTraining` asserts that.
