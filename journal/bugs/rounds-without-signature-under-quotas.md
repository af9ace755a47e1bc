# A round without a signature paid a check-in quota twice, and kept an invitation

**Found by** the independent tester `devices` (a model), in all four libraries and without a fault.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `check_in_quota_refuses_every_refresh.py` | With at most one check-in a second for each node, a deferred or data-less device never got a model | The ask took the only token, and a refresh has no invitation | An ask pays for one refresh of its client |
| `devices_without_data_use_up_update_quota.py` | Training fell to 0.2 updates a second under a quota of 5 | Such devices stay new, so they won every invitation and used none | A refresh returns its round's invitation |

**Invariant.** A round costs one check-in, and an invitation only if it trains.

Both records are in the node that answered the ask, as the charges already were. The libraries send the refresh to that node, so those of 0.4.0 gain too. Behind a balancer that picks a node for each request, a refresh still pays, and returns nothing.

**Failed attempt.** A burst of two tokens. The script still showed its bug in 2 of 3 runs, since an ask can take the last token of any bucket, and a device's rounds met that phase each time.

**Cost.** A refresh beyond the check-in quota is refused after its token is verified, and not before. A task with that quota keeps up to 4,096 client IDs in each node's memory.

**Tests.** `TestSmallestCheckInQuotaAdmitsAnAskAndItsRefresh`, the conformance scenario `quota_refresh`, and `TestRoundsWithoutASignatureUseNoInvitationOfOtherClients`.
