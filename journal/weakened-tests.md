# Tests that had been weakened

Found by an independent review (a model).

| Test | Now |
|---|---|
| `TestPrivateSchedule` | Runs its full 180 s again |
| `TestSplitOfGroupWithBufferedUpdates` | Asserts its six passed trials |
| The `communities` check | Judges a community of 4 to 7 clients again, once it holds a group after the reviewer's first event. Before that it holds only untested seeds, which no promise covers |
| `TestAlignmentCheckRemovesMostRegretOfNegatedDeltas` | Not restored. The three workloads stay pooled, and each must now also lose a third of its regret |

The ratio of a single workload is noise: 0.38, 0.18, 0.06, 0.02, 0.43 and 0.04 for seeds 1 to 6, of regrets near 0.01 nats. With twice the trace it is 0.02 to 0.50.
With a fifth of the clients faulty it is 0.14 to 0.31, too near the limit of a third for a test that any change to the step perturbs.

## The audit `faults` after the private restore's fix

A later independent review (a model) found that the restored marks had a looser ratio than the original ones (1.5 against 1.3) and no upper bound,
and that no planted restore bug exercised the audit. One ratio of 1.3 now holds over both sets of marks, and the audit finds a restore that silently drops its sums.

The manual's run with many rounds also failed, in round 5: a restored release keeps its noise in the model, which accumulates under the later marks.
The audit now judges each release's own sum, as `canaries` does, and not the whole model.

`-privacy.full` of `internal/serve/node`, which CI does not run, failed in 0.3.0 too, with -0.03 at an earlier marker against a limit of 0.025. A repeated sum would give about +1.
The first guess, the step's backoff, was wrong: it was 0. Each round merges an untrained group by its noisy mass, which shrank a value of about 100 by 0.2% in the failing round.
The test's observer now follows that one factor. The first version allowed any factor above 0.9, and an independent tester (a model) showed that a merge that shrinks by 8% then passed.
The factor is now bounded by the two groups' masses. The other limits are unchanged.

## `TestInvalidJWKSNamesItsCause`

An independent review (a model) found that it had lost the input `{}`, and that its key without a `kid` had gained a malformed neighbor. Both original inputs are back, with their messages.
Each must now name its file and cause in a warning at a start and in the error of a reload, and the key's token must be refused.
One assertion is not restored: that these two files prevent a start. They are well-formed revocations, and that refusal [was a bug](bugs/revocation-prevents-start.md).
