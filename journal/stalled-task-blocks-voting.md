# A stalled task keeps an empty node from voting (K17)

**Found by** the developers, who documented it with the feature.

**Cause.** An empty node votes only once every task has published the payloads from before its start, since it may have held their copies. All tasks share one set of voters.

**Open.** No fix was attempted. A node that voted sooner would count toward the majority that holds the stalled epoch's payloads, without having them. A discard or the task's deletion ends the wait.
Expected failure: `TestStalledTaskDoesNotKeepEmptyNodeFromVoting`.
