# A pause of a private task accumulated momentum

**Found by** an independent tester (a model), with `private_pause_accumulates_momentum.py`.

After a pause of 12 windows, the error rose from 0.59 to 2.51, against 1.0 for the initial model.
Each paused window stepped from the same served model, but added its delta to the velocity, which approached 7.7 times one delta.

**Fix.** A paused group keeps its served model's velocity, and a candidate that replaces an unserved one starts from that. An approval so still carries the momentum on.
The rule reads no update, and costs one more vector during a pause. Test: `TestPauseOfPrivateTaskAccumulatesNoMomentum`.
