# A subclass of Adam that calls its base was no longer prepared

**Found by** the independent tester `devices` (a model), with an `AdamW` whose `step` clips the gradients. 0.3.0 prepared it, and its served loss after 40 rounds was 0.13 to 0.35 lower in 6 of 6 seeds.

**Cause.** [An earlier fix](prepared-adam-variants.md) skipped every subclass that overrides `step`, since one that computes the update itself can have another state.

**Fix.** A subclass is prepared if the code of each override names an attribute `step`, as `super().step()` does. The hook keeps the step's other arguments.

**Cost.** As in 0.3.0, the floor comes from the gradients before the override changes them. An override that reaches its base only through another method is not prepared.

**Tests.** `test_subclass_that_calls_the_standard_step_is_prepared` failed before. `test_subclass_with_its_own_step_and_state_is_unchanged` keeps the earlier fix. In the tester's script the loss is now 0.00, 0.00 and 0.07 above that of 0.3.0, and the control's 0.01 below.
