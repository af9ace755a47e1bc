# Late updates merged a dialect right after its split

**Found by** the independent tester `dialects` (a model), in 0.4.0 too: 8 of 8 dialects whose clients uploaded while their split was published.

**Cause.** Those updates named the parent, which moved their clients back into its sample. The child's test failed, and refreshed the parent's sample. That returned the clients, but the test was repeated with the child's former, empty list.

**Fix.** A failed test is repeated if it has returned clients to the group.

**Test.** `TestChildIsNotMergedBecauseItsLateUpdatesNameTheParent`.
