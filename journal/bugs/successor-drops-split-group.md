# A successor task dropped a group that had no update since its split

**Found by** the independent tester `procedures` (a model).

**Symptom.** With a pacing interval of a day, `task create --from` 20 hours after a split retired the dialect's group. A named one stayed, but never got a client.

**Cause.** A client's former group was that of its last update, which for all of the dialect's clients was the parent. The child so had no clients.

**Fix.** The ledger has no signatures, but the reviewer's stored sample does, and a split is made of sampled clients. A sampled client whose signature belongs to a group that is younger than its last update gets that group. Only keeping the group would not have helped: an anchored group wins no client but its former ones.

**Cost.** The creation reads every voter's samples once. The dialect's unsampled clients start in the parent, and move once both groups compete.

**Test.** `TestSuccessorKeepsAGroupWithoutAnUpdateSinceItsSplit`.
