# The dashboard stated falsehoods

**Found by** an independent tester (a model), in a browser.

| It showed | Cause | Fix |
|---|---|---|
| "Unreleased: 9" while 1,798 updates were not served | The buffer's count was paired with the last served release | The tile is "Buffered", and says what it counts |
| Seeds of one position in opposite corners | The steps from all overlapping circles were added up | A pass moves a circle by at most half its radius |
| Another task's refusals and latency | The metrics are the node's | The tiles say "all tasks" |
| A red alarm on a healthy demonstration | Every held group was an error | It is an error only if a candidate diverged |
| "No model has passed" while four awaited approval | The alarm quoted the first group | A group that needs the operator comes first |
| "Step size 0" | 0 means that there is none | A dash |
| Live groups that end at the last event | The axis ended there | Its margin is labelled as the time since |
| No pause of all groups in a group's events | The filter compared group IDs | It includes them for the group's lifetime |
| A release tag in place of "pinned"; no task name after a reload without a quorum | One tag, and a selector that was hidden with one entry | All tags; a named task's selector always shows |
| "context canceled" | A node that stops serving cancels its requests | The reply gives the node's reason |

**Tests.** `TestPageDescribesGroupsCorrectly` and `TestEventsOfGroupIncludePauseOfAllGroups`. The held group of `TestPageShowsReleaseStatesAndLocales` has now diverged, so that it stays an error.
