# A withdrawal could miss a stored model

**Found by** the independent tester `clients` (a model): R4.9, and a lead about Java that held for all four libraries. The independent tester `handsets` (a model) found the last row.

| Symptom | Cause | Fix |
|---|---|---|
| A model from a cluster of 0.3.1 stayed after a later rollback | Without `Acfl-Entry` it was stored with the empty entry of a local model | Its entry is formed from the reply's group and version, which a rollback's range contains |
| A withdrawn model stayed if the training URL then expired twice | The withdrawal was applied after the downloads, and the last check-in does not decide, so its reply has none | It is applied when the headers arrive |
| A withdrawn model stayed, and no deferral arrived, while a quota refused the device's pending upload | The ask followed only a successful resend | After a failed resend the round asks once. It returns a deferral, or else the upload's error |

**Rejected.** Dropping such a model at the first reply that has an entry would withdraw it without a rollback, and could deploy a worse one. Asking before the resend would let a stored deferral delay the update until its ticket expires.

**A wrong first fix.** It wrote the version in hexadecimal, as a manifest does, but a check-in's entry is decimal. The script passed whenever the version had no letter, which was two runs of three, and the scenario compared with the same wrong format. It now uses the node's own formatting, and covers substitutes.

**Remaining.** A model that a library of 0.4.0 has already stored from a cluster of 0.3.1 cannot be told from a local one. It stays until the device rule replaces it.

**Tests.** The conformance scenarios `offer_without_entry`, `withdrawal_before_expiry` and `withdrawal_with_pending_upload`. All four libraries failed each.
