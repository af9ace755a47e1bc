# `select_model` kept the former task's model

**Found by** the independent testers `clients` and `reports` (models): R4.3.

**Symptom.** After an app changed its URL to another task's directory, all four libraries returned the old task's model until that directory got a new manifest.

**Cause.** `sequence` is the time of a publication, and was compared across directories.

**Fix.** A lower sequence is ignored only if the task or the URL is that of the stored manifest. The state has one more field, the URL.

**Rejected.** Comparing only within a task needs no field. But after a directory's task is replaced, a lagging cache would move devices back to the former task. So a URL that is pointed at an older directory of another task still needs a new manifest.

**Tests.** The conformance scenarios `selection_other_directory`, which all four failed, and `selection_older_manifest`.
