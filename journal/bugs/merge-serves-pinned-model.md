# A merge gave a group's clients an older model of that group

**Found by** an independent tester (a model), with `merge_serves_pinned_model_to_its_source.py`. 0.3.0 does not have it.

An idle group pinned an early model of another, which the operator then merged into it. The error of the merged clients rose from 0.05 to between 0.55 and 0.80 for a round.

**Cause.** A pin [lasted while its group's model was retained](bad-substitutes.md), also by the pinning group itself, and then applied to the merged clients.

**Fix.** A pin is invalid once its own group retains that model, through one fold or several. The script's error stays at 0.05 after the merge in 3 of 3 runs.
Test: `TestMergeIntoPinningGroupKeepsTheLatestModelOfMergedClients`.

**Cost.** After such a merge, the pinning group's former clients also get the retained model, even one that they had rejected, as in 0.3.0.
