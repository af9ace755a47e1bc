# A small group with its own clients ended far above its true group's loss (R3.12)

**Found by** an independent evaluation (a model), once: among hundreds of communities, one of 16 clients had its own group after a day, and ended 0.30 nats above the run with the true groups.
That workload is not available. A generated one of 30 small communities showed the same symptom, with 0.145, which was also worse than local training. That the two have one cause is a guess.

**Cause.** The group had held two communities until hour 26, so its first trial afterwards was inconclusive. The same candidate then got a second trial, which took 15 hours, since each client votes once.
Two later candidates, trained by the right clients, waited for it, and the run ended before their trial did.

**Fix.** A repeated trial ends as soon as there is a later candidate. The community is now 0.048 above. The mean loss of that workload fell by 0.003, and by 0.0005 with another seed.

**Test.** `TestSmallCommunitiesAmongManyEndNearTheirTrueGroups`.
