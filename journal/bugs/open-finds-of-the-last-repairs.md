# Two open bugs without a test

**Found by** the independent tester `late` (a model), with real nodes. Each is in an earlier fix, and none is repaired.

| Bug | Reproduction | Suspected cause |
|---|---|---|
| A rollback across a retirement shrinks the successor, so its locale selects another language's model for days | 300 clients leave, and their group retires into one of 60. Roll that back to its last checkpoint before the retirement | `RevertSuccessor` scales the client count by clients that it never counted |
| A child that is paused from its creation follows its parent's approvals | Pause a group under 0.4.0, upgrade, let a dialect split off, and approve a model of the parent | Such a pause, and one that a successor task inherits, lacks `KeepsInheritedHead` |

Its untested leads: a successor's own clients with gaps over 7 days may use up `DepartedClientCount`; a leader change may lose `joinedAt`.
