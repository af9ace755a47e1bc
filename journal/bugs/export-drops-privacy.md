# `acfl model export` dropped the privacy options

**Found by** an independent tester (a model), once.

**Symptom.** A task that was created from a private task's exported model was not private, and nothing said so.

**Cause.** The export copied every option but `privacy`.

**Fix.** It copies that too.

**Test.** `TestExportedModelKeepsTaskOptions`, whose task is now private.
