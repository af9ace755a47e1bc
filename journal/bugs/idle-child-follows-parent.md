# An idle child is offered the other side's models

**Found by** the independent tester `finals` (a model), in 2 of 2 runs. Release 0.4.0 has it too. **This is open, and has no test.**

**Symptom.** Most of a group's clients change their dialect while the rest are idle. The excess loss of the idle clients' offer rose from 0.001 to 0.34 and 0.37, if they sent no `Acfl-Decide`.

**Cause.** The smaller side becomes the child, and a child without a release follows its parent's head, which the changed clients train.
