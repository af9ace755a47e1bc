# One signature, or a partial discard, displaced a centroid

Found by independent testers (models). In both cases a dialect's clients went to another group's model.

**Causes.** A composite group weighed signatures by balance alone. After a discard, the plan's weights still counted the lost signatures, as zeros.

**Fix.** A composite group discounts a signature beyond 4 times the norm of its clients'. The centroid sum carries the sum of its coefficients, and the step divides by the weight that arrived.
The centroid's mass and noise still count the discarded updates.

**Tests.** `TestOutlierDoesNotDisplaceCompositeCentroid`, `TestDiscardedSignaturesDoNotShrinkCentroid`.

A tester's script ends in its set-up, because it expects `acfl cluster status` to succeed while an epoch is stalled. A copy that waits for `/readyz` passes, as does its control.
