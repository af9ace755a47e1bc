# A stored model or selection could block a device for good

**Found by** the independent tester `clients` (a model): R4.5. The shared scenario then showed the Python case.

| Symptom | Cause | Fix |
|---|---|---|
| Go and C could not open their state after deploying a diverged model | The stored model had to meet the limit of an update, and a download only had to be finite | It is checked as a download is, and is absent if it fails |
| One flipped bit made Go and C ignore all later manifests | `selection.json` had no checksum | It ends with an XXH3. A file of 0.4.0 opens, and gets one with its next write |
| Every `select_model` of Python failed after a flipped bit | A damaged row raised the error that protects an outbox | The file is emptied, since the host can restore all of it |
| Every Python round failed after a flipped bit in a stored time | The same | A damaged hint reads as absent |

**Remaining.** A damaged outbox or version floor is still an error that names the file: dropping either silently would lose an update or permit an older model.

**Tests.** The conformance scenarios `diverged_model` and `selection_damaged_state`, `TestEveryBitFlipInSelectionIsDetected`, `TestSelectionWithoutChecksumOpensWhole` and `test_damaged_hint_reads_as_absent`.
