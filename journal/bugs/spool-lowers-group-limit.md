# Partial uploads lowered the group limit

**Found by** the independent tester `recorder` (a model).

**Symptom.** After many interrupted uploads the disks' group limit fell from 28 to 14, and a rollback was refused.

**Cause.** The spool may take half of the spare space, and yields it to any other data. The capacity reports counted it as used.

**Fix.** The plan, the reserve and the rate limit count the spool files of all tasks as available (`getPayloadSpace`).

**Cost.** None measured. A file counts as at least 64 KiB, so the estimate can be high by that much for each.

**Test.** `TestPartialUploadsTakeNoSpaceFromThePlan`. Before, a partial upload of 8 MiB took that much from the plan.
