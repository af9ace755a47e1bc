# A task from 0.3 kept its working models (K43)

**Found by** an earlier round's tester (a model): two exports of an upgraded task gave 126 of one user's 132 words. Release 0.4.0 only had an upgrade step.

**Cause.** Every task of 0.3 had working models, and the conversion copied them, so the task counted as audited although nobody had chosen that.

**Fix.** The last step of the conversion deletes them, for data directories and backups. A task that 0.4.0 has already converted cannot be told from an audited one, so it still needs `audit=false`.

**Tests.** `TestConversionDeletesWorkingModels` was an expected failure. The fixture tests compared the working models, to show that no update of an earlier release is lost.
They now read the candidate and the buffer: each buffered update must have its exact value, each released one its sign, and no other parameter may be nonzero.
The exact weight of a released update was only in the deleted vector; the served models are still compared exactly. Dropping the buffer in the conversion fails them.
