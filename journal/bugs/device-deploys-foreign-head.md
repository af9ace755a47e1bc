# A device deployed a head that suited only its current text (K28)

**Found by** the developers on `languages-topical`: one community was 0.050 above the initial model's loss. The independent reviewer `triage` (a model) proposed the experiment.

**Cause.** A client is sent its group's head beside the offer only if the cluster prefers another model for it. One topic in a round's data can favor that head slightly, and it is then far worse on later text.

**Fix.** The device rule takes such a head only if it beats the offer and the initial model by 5%. Dropping it altogether would leave label-skewed devices untrained, whose lead is far larger.
In the experiment (seed 1), the worst loss above the initial model's fell from 0.034 to 0.000 and the worst rise from 0.034 to 0.018, at the same mean gap of 0.097.
The experiment also required that lead over the incumbent, which would have kept a device on an old head.

**Remainder.** A device whose later text differs from all that it has can still deploy a worse model.

**Tests.** Two vectors of `api/testdata/device-rule.json`, in Go, Python and Java.
