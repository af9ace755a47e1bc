# One client sets the pull toward the initial model (open)

**Found by** an independent tester (a model), with `pull_matrix.py new_one_fixed 1 120 --settled`. 20 devices had new data and one repeated its data. The error rate was 0.33, against 0.18 in 0.3.0 and in local training.

**Cause.** The [repeating share](initial-pull-stops-learning-from-new-data.md) comes from a group's first 8 clients. One that never returns keeps its entry for 28 days, so after 7 of those the eighth alone sets the share.

**Failed attempt.** A prototype replaced an entry whose client had not returned within a day. The test passed, but the script's error rate fell only to 0.23 within its 40 rounds.
It would also replace every client that returns less often than daily, which leaves the share of such a group at 1. It was not kept.

**Test.** `TestOneRepeatingClientDoesNotSetRepeatingShare` is an expected failure.
