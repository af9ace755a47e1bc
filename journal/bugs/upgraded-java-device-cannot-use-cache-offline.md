# An upgraded Java device cannot use its cache offline

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** `getReference` throws `UnavailableException` until the device has been online.

**Cause.** A cache key of 0.3.0 can label another task's body, so the file is downloaded again.

**Status.** Open. A fallback to the unverified file could return another task's model.

**Test.** `upgradedDeviceReadsCachedReferenceOffline`, an expected failure.
