# Java reset a damaged version floor

**Found by** an independent tester (a model). After a flipped bit in `version.acfl`, a replayed reply gave the device an older model.

**Cause.** The file was read as a cache.

**Fix.** Its damage is an `IOException` that names the file, as in Python and Go.

**Test.** The conformance scenario `damaged_version_floor`.
