# One upload that did not fit made the nodes refuse all others

**Found** by the independent tester `storage` (a model), on processes of 0.4.0 (R2.4).

**Symptom.** With 12 MiB free beyond the reserve, one client sent 16 MiB. No upload of 5 KB was acknowledged afterwards, until a restart.

**Cause.** A store remembered the size of its last refused put until that would fit. Admission and the storage nodes used this
measure of health to decide other puts, so no put could ever correct it. The blob store had the same memory, and then owned no group.

**Invariant.** A put is judged by its own size.

**Fix.** Admission and the storage nodes refuse early only if no record fits at all. The refused size still raises the alarm and
keeps repairs away, but expires after 30 s.

**Rejected.** Clearing the refusal at the next successful put: an epoch's small chunks would then hide that its large ones lack space.

**Cost.** While a disk has room for a small record but not for the usual upload, an admitted upload is refused after its body is read.
The limit on the rate of updates keeps those few.

**Test.** `TestUploadThatDoesNotFitRefusesNoSmallerOne`, which failed without the fix.
