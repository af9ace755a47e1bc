# The glossary said that no outage counts as task time

**Found by** the independent tester `histories` (a model), by reading. A leader counts all of its own time, also while every node is paused or an epoch is stalled.

**Fix.** The glossary now says that time without a leader does not count, as `architecture.md` always did. The product is unchanged.
The promise is that an outage retires no group, and the reviewer keeps it by also waiting four times the length of a recent outage.
