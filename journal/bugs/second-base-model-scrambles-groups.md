# A second base model scrambled the groups

Found by an independent tester (a model).

- **How it showed.** After `transition_share=0` had ended one task's transitions, its successor put 16 of 96 clients in their own group.
- **Cause.** The successor inherited the 0, so its groups competed with random centroids.
- **Fix.** A successor replaces 0 with the default, as it resets `ended`.
- **Test.** `TestSuccessorKeepsGroupsAfterTransitionsWereEnded`.
