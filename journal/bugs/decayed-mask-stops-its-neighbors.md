# Under weight decay a mask stops its neighbors from learning (open)

**Found by** the independent tester `remnants` (a model), in 3 of 3 runs, and in 0.4.0 too.

**Symptom.** A bias has masks of -1e4, and each round decays it by 0.001, all in `f32`. After 30 rounds the 15 neighbors of each mask have an excess loss of 0.80 to 0.83, of an initial 1. With masks of -20 they have 0.005.
Without loss reports the other values oscillated in 2 of 3 runs.

**Likely cause, from reading.** The mask's delta sets the moment of its row of 16, and the masks are part of `GetInitialScale`, which bounds the step size. No fix was attempted, and there is no test yet.
