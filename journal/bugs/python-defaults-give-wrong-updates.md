# Default arguments gave biased deltas and signatures

**Found by** the review of known issues: K32 to K34. [The earlier decision](../python-declarations.md) had kept these programs running, with a warning or a line in the manual.

| Program | Wrong result | Now |
|---|---|---|
| A subclass of `Adam` or `AdamW` | A delta that is biased against rare tokens | It is prepared if it inherits `step`, and otherwise raises `TypeError` before its first step |
| A Flower learner without `adds_noise` | A signature that reflects the amount of data | The argument is required. Either default is wrong for some clients |
| A Flower client that is passed as an object | Two or three trainings advance its optimizer and counters | It raises before any upload if a training changes the object beyond its model |

**Rejected.** A deep copy of the object for the extra trainings would keep programs running. But the copy of an optimizer over a global model steps copied weights, and the signature is silently zero.

**Narrowed.** At first every client object was refused, although 0.4.0's manual permits one, and one that creates its optimizer in `fit` was right.
An extra training of such an object now lies between two checksums of all that the object reaches, each after loading the same model. Random generators do not count, and an unreadable attribute is a refusal.
Earlier attempts *restored* state, and [corrupted data](flower-restoration-corrupts-data.md). This one only reads, so its errors are refusals. Global state escapes it, as it escapes a factory.

The other two breaks stay. An omitted `adds_noise` is right for a noisy client and wrong for any other, and [no detection](flower-noise-detection-by-repetition.md) tells them apart.
0.4.0's manual already said to use no subclass of Adam, and [three attempts](adam-subclass-is-not-prepared.md) to prepare an override each broke another.

**Cost.** These programs stop until they are changed.

**Remaining.** The library sees only the deltas of other frameworks, and no layer outside a Flower client's arrays. With noise, the signature still reflects the amount of data.

**Tests.** `test_subclass_that_overrides_step_is_refused`, `test_subclass_that_inherits_step_is_prepared`, `test_noise_must_be_declared`, `test_one_client_that_keeps_state_is_refused` and `test_one_client_without_state_uploads_what_a_factory_does`.
