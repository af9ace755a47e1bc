# Communities of four devices hardly learned

Found by an independent review (a model): N2.14.

- **How it showed.** Six communities of 4 devices kept 62 to 96% of the initial error, although a large group had learned their optimum.
- **Cause.** A group followed the prediction only until its first release, which one misassigned client can cause. It then stood still, and also held back the prediction for the others.
- **Fix.** Every group that lacks clients follows. It adds the prior's movement instead of mixing with the prediction, so its own releases stay in its model.
- **Test.** `TestCommunityOfFourDevicesLearnsFromOthers`: the worst error falls from 0.58 to 0.08. `TestPredictionDoesNotReplaceReleasedUpdates` expected no movement at all. It now expects the released parameter unchanged, and the other one at the prediction.
