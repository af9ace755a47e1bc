# `acfl verify` accepted events that nobody requested, and one rollback exempted every group

**Found by** a review of the changes to the checkers, by a model that had not written them.

| Symptom | Cause | Fix |
|---|---|---|
| A `discard` event, or a rollback's further event, passed without any request | The check only compared counts, and left these out | Each operator's event needs a request with its type and groups. A further event must follow its rollback in the same version, once, in a descendant or for a group that was merged in. A discard needs a loss of payloads whose procedure covers its epoch |
| A request that had failed covered any other event | The same count, also in 0.4.0 | The same |
| Around any rollback, another group could apply an update twice, late or with twice its weight, serve an earlier or unevaluated model, or share a new mark | Six checks asked only whether some rollback had that version | They ask whether it changed that group, or one from which the group has its model |
| An update that never reached a model passed if its group was rolled back at any later time | The exemption had no bound | It is lost if a version before the rollback shows it as applied |

**Why the checks cannot just use the update's own group.** Shared learning puts a group's marks into other groups' served models, and a rollback restarts a working model from a served one. So a mark can rise legitimately in a foreign group.
Each change of a mark therefore records the group that has the new maximum.

**Cost.** None outside the checker. The stricter checks found no bug in 12 schedules with rollbacks and 12 with discards.

**Tests.** `TestRollbackExemptsOnlyItsOwnGroup`, `TestEveryOperatorEventNeedsItsRequest`, and new cases of `TestRollbacksAreChecked` and `TestDiscardsAreChecked`. The former checkers passed 21 of their faulty histories.
