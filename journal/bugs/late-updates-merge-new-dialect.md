# Late updates merged a dialect right after its split

**Found by** the independent tester `dialects` (a model), in 0.4.0 too: 8 of 8 dialects whose clients uploaded while their split was published.

**Cause.** Those updates named the parent, which moved their clients back into its sample. The child's test failed, and refreshed the parent's sample. That returned the clients, but the test was repeated with the child's former, empty list.

**Fix.** A failed test is repeated if it has returned more clients to the group than it has tested.

**Failed attempt.** Repeating it for any 4 returned clients kept an arbitrary group from being merged: `TestReviewerRemovesNoGroupInTransition` failed in 12 of 12 runs.

**Test.** `TestChildIsNotMergedBecauseItsLateUpdatesNameTheParent`.
