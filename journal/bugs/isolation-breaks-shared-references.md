# The isolation of trainings broke shared references

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** With a warm-up scheduler around another one, the learning rate never decayed. A scheduler that references a lock raised `TypeError`. A Lookahead wrapper that shares Adam's `state` raised `KeyError`.

**Cause.** The [isolation](flower-optimizer-state.md) replaced objects by copies: a nested scheduler with its optimizer, and an optimizer's `state`.

**Fix.** Both are restored in place. Of a scheduler, only the attributes, built-in containers and nested schedulers are restored, and nothing is deep-copied.

**Cost.** Any other object that a scheduler modifies in place, such as a tensor or a stateful `lr_lambda`, advances in the extra trainings, as in 0.3.0.

**Left.** So do a tensor learning rate, a scheduler that is not an `LRScheduler`, such as Accelerate's, and one that a training creates. Each would need a special case; none was tried.

**Tests.** `test_flower_schedulers.py`, with expected failures for what is left.
