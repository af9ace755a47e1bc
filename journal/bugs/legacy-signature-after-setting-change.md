# A checkpoint of 0.3.0 kept an erased signature after an increase of `min_release_clients`

**Found by** the developers, in the fix of [erased signatures](erased-signature-remains.md).

**Symptom.** One client released alone, and its group was retired. After an increase of the setting, an upgrade and the client's erasure, a backup held its signature.

**Cause.** A release counted as evidence of several clients if the current setting was above 1.

**Fix.** It counts only if no event has ever set `min_release_clients`. The events of 0.3.0 record each change, though not the first value.

**Cost.** In a task with such an event, any erasure resets the centroids in checkpoints of 0.3.0 whose group the reviewer never confirmed. [A later fix](erasure-destroys-legacy-centroids.md) estimates them again.

**Tests.** `TestErasureRemovesLegacySignatureAfterIncreaseOfMinReleaseClients`, which was an expected failure, and `TestChangeOfMinReleaseClientsIsKnownAfterRestart`.
