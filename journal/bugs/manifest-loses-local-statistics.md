# During an upgrade the manifest could lose `needs_local_statistics`

**Found by** the independent tester `outlets` (a model), by reading. The field is new, and a node of 0.4.0 omits it, so it depended on the node that answered the publisher.

**Fix.** A task's definition never changes, so a manifest keeps the field once it has it.

**Test.** `TestNodeOfThePreviousReleaseDoesNotClearNeedsLocalStatistics`.
