# A slow link never completed a check-in while its group trained

**Found by** an independent tester (a model). At 32 KiB/s each library downloaded the served model 8 or 9 times, got 404 for the training URL each time, and failed at the retry timeout.

**Cause.** The training URL lasts a few epochs, and was requested after the served model had arrived. The repeated check-in did not name that model in `Acfl-Have`.

**Fix.** In all three libraries the second check-in names it. If the training URL expires again, because the served model was replaced too, the third makes no offer to evaluate, and so gets no training URL. Each has its own retry timeout. A call therefore takes at most three models, at any rate of releases.

**Rejected.** Downloading the training model first leaves the check-in's body unread, so at the minimum rate the node ends that reply.

**Cost.** A round that falls back reports no losses, and trains from the served model, as a client that is not sampled does.

**Tests.** The conformance scenarios `expired_training_url` and `training_url_always_expires`.

**Measured** with the finder's script, in all three libraries. At 32 KiB/s the round took 40 s and 1.25 MB. At 8,500 bytes a second, with only the script's own time limit raised, it took 177 s for 486,400 parameters in `i8`, and 128 s for 1.4 million in `packed` (one run each).
