# Metadata became an alias of a numbered tensor

**Found by** an independent tester (a model), as a lead.

**Symptom.** In a model with a tensor named `1`, the metadata `"version": "1"` became an alias `version` of that tensor.

**Cause.** `save_model` records a tied weight as a metadata entry whose value is a tensor's name, with no other mark.

**Fix.** A tensor that is named by an index can get only another index as an alias from the metadata. Stored definitions are parsed as before, and the same body still matches the task that 0.3.0 made from it. An entry whose value is any other tensor's name cannot be told from a tie.

**Test.** `TestNumericMetadataIsNoAlias`.

**Cost.** A new task from such a file has another ID than under 0.3.0, and its body is parsed twice.
