# A small dialect of a private task overfitted

Found by the developers (models): K31.

- **How it showed.** With `benchmarks/privacy -nodes 0 -clients 500 -epsilon 22000 -cohort-stride 1 -seed 2`, the dialect of 50 clients ended at 4.024, against 3.683 under its parent's model. Its loss rose from day 8 to day 28.
- **Cause.** The pull toward the parent allowed only for the mechanism's noise. With little of that, 50 clients trained the group on the same data for 120 windows.
- **Fix.** A further pull scales with the group's own step, and falls with the square of its sum of update weights. That sum comes from the noisy mass, so it costs no privacy.
- **Test.** `TestOnlyAGroupOfManyClientsFitsADirectionOfLowCurvature`. In the benchmark the dialect ends at 3.586, and the one of 500 clients is unchanged at 3.427.
- **Cost.** The constant was chosen on this workload: 7 gave 3.624 and 14 gave 3.594 on day 15. The default epsilon was not rerun; by the formula the new pull is there below the existing one for up to thousands of clients.
- **What remains.** A small language has no parent. That of 50 clients rises from about 3.64 to 3.72, against 4.82 under one global model.
