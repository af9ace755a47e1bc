# A group's first published model had the running statistics of much earlier weights

**Found by** the independent tester `libraries` (a model): `published_statistics_do_not_match_weights.py`. The published model had a loss of 1.14, the served one 0.32 and the initial one 1.39.

**Cause.** The [mean of 100 clients](published-statistics-of-five-clients.md) spans the rounds in which the weights move most, and nothing compared it with the head that it was published with. No release had this bug.

**Invariant.** A mean is published only while it normalizes each layer about as the group's later statistics do.

**Fix.** `GET /v1/groups/{id}/public-model` gives the head no contribution version while the root mean square difference of a layer's normalized outputs is over 0.25.
The later statistics are the open mean, or the head's if there is none. Nothing new is stored, and no published value changes.

The limit comes from one run of the script's task. With a shift of the means of 0.85 standard deviations the public model's loss was 0.86 above the served one's, with 0.24 it was 0.02 above, and with 0.15 or less at most 0.005.

| Rejected | Objection |
|---|---|
| Discard a group's first mean | It needs one more state, and a later mean can be as stale |
| Compare with the head only | The sampling error of 5 unlike clients could withhold every model |
| Average the weights too | Two more models in each group, and no trial has evaluated the result |

**Cost.** The script's first publication came after 350, 410 and 520 updates instead of 120, with losses of 0.224, 0.223 and 0.198 against the served 0.204, 0.216 and 0.213. The control passed.
The publisher downloads such a model before it learns that it is withheld.
A group whose statistics keep moving that fast stays withheld; no task with unlike real clients was measured.

**Indexed tensors.** At first only a declared variance gave a scale, and only to the mean before it in the order of names, where "10" precedes "9". The task now lists its layers, and pairs indexed tensors by the rule that made them statistics.
At first every possible variance counted, and the independent tester `outlets` (a model) showed that a LayerScale of 1e-5 then delayed the first publication from 150 updates to between 250 and 450 (`layer_scale_withholds_publication.py`, `TestBiasAndSmallScaleThatAreNamedByIndexHaveNoStatisticsError`).
Now it must start at 1, so an undeclared pre-trained variance is not compared. A declared mean without any variance has no scale, and is not compared.
`TestMeanOfEarlierWeightsIsNotPublishableWithoutDeclaredVariance` was an expected failure, and `TestStatisticsErrorPairsTheTensorsThatAreNamedByIndex` covers the pairs.

**Tests.** `TestMeanOfEarlierWeightsIsNotPublishable` failed in round 20 with the comparison disabled. `TestSamplingErrorOfRoundsDoesNotWithholdPublicModel` covers the opposite error. `TestPublishableStatisticsMatchTheWeightsOfTheHead` was an expected failure.
