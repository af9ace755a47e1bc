# Metrics followed the frequent clients, and identical arms differed by 10 standard errors

**Found by** the independent testers `user`, `learning` and `access` (models): R6.1 and R6.2.

| Symptom | Cause | Fix |
|---|---|---|
| A mean of 0.329 where the clients have 0.200, and a standard error that was 4 times too small | Every report counted | Each client counts once |
| 37% of a value stayed after every client had reported another | An exponential average | Sums that are replaced whole |
| A difference of 10 standard errors between equal arms | Each arm was averaged over its own measured groups | Only matched groups, with equal weights, and the covered share in the output |
| `top_1` of 0.5 with half of the labels padded, in `TorchLearner` and in an exported graph | Only the losses left padding out | A metric with one value for each loss uses the losses' mask |

[The design](../metric-periods.md) has the options, the failed attempts and the costs. The mask costs a sampled round one more forward pass, or two with padding or in a graph. A graph that was exported earlier keeps its behavior.

**Tests.** `TestMeanIsOverClientsWhateverTheirRates`, `TestEarlierReportsLeaveOnceTheirClientsReturnOrAfterTwoPeriods`, `TestNoCombinationOfReadingsIsolatesAReport`, `TestComparisonIsCalibratedAndFindsATrueDifference`, `TestComparisonMatchesGroupsThroughSplitsAndMerges` and `test_metrics_count_examples_with_zero_loss_but_no_padding`.
