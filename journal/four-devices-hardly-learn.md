# Communities of four devices hardly learned

Found by an independent review (a model): N2.14.

- **How it showed.** Six communities of 4 devices kept 62 to 96% of the initial error, although a large group had learned their optimum.
- **Cause.** A group followed the prediction only until its first release, which one misassigned client can cause. It then stood still, and also held back the prediction for the others.
- **Fix.** A group also follows after a release, if its buffer has two thirds of its updates, from several clients that are a third of its recent ones. It adds the prior's movement instead of mixing with the prediction, so its own releases stay in its model.
- **Test.** `TestCommunityOfFourDevicesLearnsFromOthers`.

## A regression of the first fix

The first version let every group follow whose buffer lacked clients. The independent tester `check-learning` (a model) showed that one bilingual device, alone at night, then raised the error of a converged group of 30 from 0.06 to 0.45.
The condition above ends that: `TestOnlyASmallGroupAddsAPredictionToItsRelease`.
