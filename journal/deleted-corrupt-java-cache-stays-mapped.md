# Deleting a corrupt Java cache file frees no space

**Found by** the independent tester `files` (a model).

**Symptom.** A corrupt `frozen.acfl` is still mapped when it is deleted. Without space for two copies, three calls fail.

**Status.** Open, and without a test.
