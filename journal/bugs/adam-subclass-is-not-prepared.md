# A subclass of Adam that calls its base was no longer prepared

**Found by** an independent tester (a model), with an `AdamW` whose `step` clips the gradients. 0.3.0 prepared it, and its served loss after 40 rounds was 0.13 to 0.35 lower in 6 of 6 seeds.

**Cause.** [An earlier fix](prepared-adam-variants.md) skipped every subclass that overrides `step`, since one that computes the update itself can have another state.

**Fix.** A subclass is prepared if the code of each override names an attribute `step`, as `super().step()` does. The hook keeps the step's other arguments.

**Cost.** As in 0.3.0, the floor comes from the gradients before the override changes them.

**Open.** An override that reaches its base only through another method, or computes Adam's update itself, is not prepared, although 0.3.0 prepared both. Its deltas are biased.
Preparing every subclass would undo the earlier fix, and the code of `step` does not show which state it needs.
The cases `IndirectAdam` and `ReimplementedAdam` of `test_mean_update_raises_a_token_that_most_clients_lack` are expected failures. Their assertions hold with the library of 0.3.0.

**Tests.** `test_subclass_that_calls_the_standard_step_is_prepared` failed before. `test_subclass_with_its_own_step_and_state_is_unchanged` keeps the earlier fix. In the tester's script the loss is now 0.00, 0.00 and 0.07 above that of 0.3.0, and the control's 0.01 below.

**Regressions of the fix.** An independent tester (a model) found that a model passed to `step` was taken for a closure, and that an override which reads the step count raised `KeyError`. A module is now no closure, and an override that names `state` is not prepared.
`test_module_that_is_passed_to_step_is_no_closure` and `test_subclass_that_reads_the_step_count_is_unchanged` failed before.

**Open, as in 0.3.0.** An override that divides the gradients by 1,024 hardly learns, since the floor precedes it. PyTorch has no public hook between an override and its base. `test_subclass_that_unscales_gradients_keeps_its_step_size` is the expected failure.

**Further regressions.** An independent tester (a model) showed the same two errors with the step count in a helper method, and with a function that takes an argument. Every method of the subclass now counts, and a wrapped function keeps its arguments.
A step hook that waits for the count 1 still fails, although 0.3.0 ran it, because the prepared state starts at a high count. `test_hook_can_create_its_state_at_the_first_step` is the expected failure.

An independent tester (a model) found that a subclass without its own `step` was skipped for another method, which is fixed, and that a callable argument loses its attributes.
Wrapping only a parameter named `closure` is undone: an independent tester (a model) showed that a closure of another name then silently hardly trained. `test_closure_of_a_subclass_precedes_the_floor` covers that, and a closure that follows a model. `test_callable_that_is_passed_to_step_keeps_its_attributes` is an expected failure.
A module-level function that waits for the count 1 fails as the hook does. The fix stays, because that error is loud and rare, whereas the old bug silently trained a worse model.
An override that adds a penalty to the gradients took steps 1.4 times as large as without the preparation, for the same reason as the one that divides them.
