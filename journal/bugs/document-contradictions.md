# Sixteen contradictions between the documents of 0.3.0

**Found by** an independent reader (a model), who listed the promises.

| Subject | Settled by |
|---|---|
| A backup's completeness in a private task; a slow reader of a backup; a diverged replica | Fixing the system; the stronger sentence stays |
| Erasure | Fixing the system for centroids and losses. The API's summary omitted that a contribution stays in the models |
| The outbox after a refusal; 501 and 505 | One table in docs/api.md, to which the conformance suite holds all libraries |
| "No individual update" in a backup | [An open bug](backup-holds-single-update.md): a backup must hold every acknowledged update, so the buffer of a group with one contributor is that update |
| "Clocks off by any amount" and a restore (K56) | [Fixing the system](restore-with-earlier-clock.md) within one cluster. A new cluster has only the backup and its clock, so it cannot know the versions of an earlier restore |
| Deleting a task, a private task's name, five contributors, checked releases, candidates, a node's own removal, encodings, `client_config` | One sentence omitted an exception that the other stated; it now has it |
