# Default arguments gave biased deltas and signatures

**Found by** the review of known issues: K32 to K34. [The earlier decision](../python-declarations.md) had kept these programs running, with a warning or a line in the manual.

| Program | Wrong result | Now |
|---|---|---|
| A subclass of `Adam` or `AdamW` | A delta that is biased against rare tokens | It is prepared if it inherits `step`, and otherwise raises `TypeError` before its first step |
| A Flower learner without `adds_noise` | A signature that reflects the amount of data | The argument is required. Either default is wrong for some clients |
| A Flower client that is passed as an object | Two or three trainings advance its optimizer and counters | Only a function is accepted, and one that returns the same client twice raises before any extra training |

**Rejected.** A deep copy of the object for the extra trainings would keep programs running. But the copy of an optimizer over a global model steps copied weights, and the signature is silently zero.

**Cost.** These programs stop until they are changed. The regression scripts that pass a client object without a declaration need both changes.

**Remaining.** The library sees only the deltas of other frameworks, and no layer outside a Flower client's arrays. With noise, the signature still reflects the amount of data.

**Tests.** `test_subclass_that_overrides_step_is_refused`, `test_subclass_that_inherits_step_is_prepared`, `test_noise_must_be_declared` and `test_one_client_for_all_trainings_is_refused`.
