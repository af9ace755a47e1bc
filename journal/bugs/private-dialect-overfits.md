# A small dialect of a private task overfits (open)

Found by the developers (models): K31.

- **How it shows.** With `benchmarks/privacy -nodes 0 -clients 500 -epsilon 22000 -cohort-stride 1 -seed 2`, the dialect of 50 clients ends at 4.024, against 3.683 under its parent's model and 4.835 under the initial one. Its loss rises from day 8 to day 28.
- **Cause.** The pull toward the parent allows only for the mechanism's noise. With little of that, 50 clients train the group on the same data for 120 windows, and a private task has no release check. At the default epsilon so few clients hardly move a model.
- **Failed attempt.** A further pull, falling with the square of the group's sum of update weights, gave 3.586, and left the dialect of 500 clients at 3.427.
  An independent tester (a model) then showed that it held a distant dialect of 14 to 18 devices with a low learning rate at an error of 0.36 to 0.61, instead of 0.09. Local-only training has 0.30, so that bug was worse, and the pull was removed.
  Noisy sums do not tell a slowly learned difference from slowly fitted noise; a fix needs held-out losses under the same guarantee.
- **Test.** `TestSmallDialectWithLittleNoiseStaysBetweenParentAndTrainingOptimum` bounds it. It stays a limit: the model is still better than the initial one, and no fix is known within the guarantee.
