# The device rule, and writes with an unknown outcome

Two decisions in the client libraries. Neither was timed.

## A failed write has an unknown outcome

The Go client promised that an `Upload` whose save had failed would never be sent. A failed fsync cannot guarantee that.
Its rollback protocol had a rollback file, two pairs of fields and three known issues.

| Option | Result |
|---|---|
| Keep the rollback | Cannot be correct: the rollback is a write too |
| Bind the number at the first `Upload` | Lets two overlapping sessions upload, but an assignment that was saved before its upload gets a new number after a restart. Not built |
| **Fix the number at the check-in** | Chosen. An assignment permits one update, and a conflict is final. The simulator's overlapping sessions number their updates themselves |

A repetition must have the same bytes, so the seed of the stochastic rounding comes from the ticket and the number.

`TestUpdateIsNeitherLostNorAppliedTwice` draws 10 to 40 steps with failed saves, lost messages, restarts and power failures.
It passed its default 100 histories, and failed with 3,000: after a failed save the next check-in reused the number, a restart
sent the first update, and the second, reported as pending, got a conflict. A failed save now consumes its number.
A repetition also saves again, since an outbox that was read after a failed fsync need not be durable. 10,000 histories pass.

Java and Python still renumber after a conflict. They never repeat an update with new bytes, so that is safe.

## The device rule

- **What is the incumbent?** The design compared models before fine-tuning. A round can return the fine-tuned model, and
  the next one could then be much worse than what the application had. So the returned model is stored, and a fine-tuned one is
  one more candidate. The cost: a model that memorized its training data is replaced only by another that does as well on it.
- **Losses of any sign.** `1 + (loss - base) / |base|` is not multiplicative for negative losses: a rise and its reversal
  multiply to about `1 - 2 * rise^2`, so cycles would lower the excess. The ratio is `base / loss` there, and zero has no tolerance.
- **Equal models** share an evaluation by their values, not by their entry, since an entry's rounding depends on its encoding.
- **A full disk.** Returning a model that was not stored lets the round after a restart fall back behind it.
  Returning the stored one is safe with either outcome of the failed write, since the other model passed the rule.
  The initial model needs no file, so a withdrawal works without disk space.

## Java

- A failed round restores the learner's model, and a process-wide log guessed its frozen tensors. No log sees an application's
  own loads. The learner now exports them, or else gets the deployed model, which always matches its frozen tensors.
- The single write after two resets shows no progress, and had the time of the whole body at 8 KiB/s. It exists to read a refusal
  that ended the previous attempt, so it gets that attempt's duration and one timeout.
