# A rollback published a model that could differ from a public one by a few clients (K44)

**Found by** the developers, who documented it as an exemption in 0.4.0.

**Cause.** The replacement of a withdrawn model skipped the rule of `min_publication_clients`. A checkpoint is taken at other moments than a publication, so it can be one release away from a public model.

**Fix.** The exemption and its state in the manifest (`awaited_groups`) are deleted. The withdrawn model still leaves the manifest at once. A private task publishes the restored model at once, as before.

**Cost.** Devices that only select from the static host have no model of that group until 100 further clients have trained it. They use another group's or the initial model.

**Rejected.** Republishing the restored model if exactly that file is still public. It needs an export and a comparison, and a checkpoint is rarely a published model.

An emptied or a second directory [had the same leak](second-directory-publishes-close-model.md).

**Tests.** `TestEveryPublishedModelHasFurtherClients` no longer exempts replacements, and failed without the fix. Four tests that expected the immediate replacement now expect it after further clients.
