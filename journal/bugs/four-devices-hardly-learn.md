# Communities of four devices hardly learned

Found by an independent review (a model).

- **How it showed.** Six communities of 4 devices kept 62 to 96% of the initial error, although a large group had learned their optimum.
- **Cause.** A group followed the prediction only until its first release, which one misassigned client can cause. It then stood still, and also held back the prediction for the others.
- **Fix.** A group also follows after a release, if its buffer has two thirds of its updates, from several clients that are a third of its recent ones. It adds the prior's movement instead of mixing with the prediction, so its own releases stay in its model.
- **Test.** `TestCommunityOfFourDevicesLearnsFromOthers`.

## A regression of the first fix

The first version let every group follow whose buffer lacked clients. An independent tester (a model) showed that one bilingual device, alone at night, then raised the error of a converged group of 30 from 0.06 to 0.45.
The condition above ends that: `TestOnlyASmallGroupAddsAPredictionToItsRelease`.

## An early release delayed the prediction

The reviewer's script (real processes, 30 daily rounds) still showed an error above 0.5 in 2 of 25 runs, against 9 of 12 on 0.3.0.
In one failing run `small-0` kept 0.604 of the initial error and the others under 0.09, with the unreleased counts [96, 118, 0, 116, 0].

- **Cause.** `isRepresentedBy` requires a buffer of more than twice `ReleasedUpdateCount`, which never decays. Folds of other seeds enlarge a small group's buffer, and one misassigned fifth client then releases all of it in one step. After a release of N updates, the model of 4 devices stays unchanged for N/2 rounds.
- **Evidence.** Of 56 traced runs none exceeded 0.5, and six ended at 0.11 to 0.34, each in a group of 4 that had released 21 to 36 updates. In the worst, 36 were released in round 5, and the error stayed at 0.85 until the buffer exceeded 72 in round 24. The run with 0.604 has no trace; it is consistent with about 42 released updates.
- **Why the first test passes.** With its seed, the small groups of `TestCommunityOfFourDevicesLearnsFromOthers` release at most 17 updates, and it measures only after round 30. It also passed with 100 seeds.
- **A related case.** `RecentUpdates` keeps departed clients, so 4 devices never followed in a group that had released and once had 12 clients: the error was 0.84 after 200 days in the engine.
- **Fix.** A buffer counts the time for which it has had updates and lacked clients, with an outage as one day. Several clients then also follow after `retire_after_s`, or after a day if they are most of the recent ones. Removing the comparison instead would have removed the guard against the regression above.
- **Tests.** `TestEarlyReleaseDoesNotDelayPredictionForSmallGroup` has both cases, and `TestOutageDoesNotMakeALargeGroupFollowThePrediction` the guard. The script's largest error is 0.08 in 24 runs.
- **Cost.** A group whose community is absent for `retire_after_s` follows the prediction as far as its 2 to 4 remaining clients support.
- **What remains.** A single remaining client never moves a model that has released, which is that guard. `TestGroupWithOneRemainingClientFollowsThePrediction` is an expected failure: the error is 0.90 after 60 days.
- **A failed attempt.** With the timeout for one client too, that test passes. But one misassigned device then moves the model of 30 absent ones, by 6 times its distance from the initial model: `TestOneMisassignedClientDoesNotMoveModelOfAbsentCommunity`.
