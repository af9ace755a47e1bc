# A group that a restore returned under a new ID was published at once

**Found by** the independent tester `libraries` (a model). Release 0.4.0 has it too.

**Symptom.** After `restore --replace` undid a merge, the group's next public model differed from its earlier one by 2 clients, with `min_publication_clients` at 100.

**Cause.** The manifest has the last published version by group ID, and the new ID had none.

**Fix.** The group that the history names in `restored_as` inherits that version, before any group of the pass is published.

**Tests.** `TestGroupThatARestoreReturnsUnderANewIDNeedsFurtherClients` failed before. The script showed the bug before, and not afterwards or as a control.
