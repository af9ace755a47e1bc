# Under a quota a small group got no invitation, and was retired (R3.2)

**Found by** the independent tester `learning` (a model): all 540 asks of a group in 9 days were deferred while new clients exceeded the quota.

**Cause.** Three rules ordered the clients differently. The pressure at the ask and at the upload tested only the balance, and came before the token's rule, which alone knew of small and idle groups.
That rule also ranked a small group below new clients, so it got one update each time that it had been idle for 42 hours.

**Fix.** One priority for all three: the balance over the square of the group's relative size, if that is below 1, and the maximum for an idle group.
An idle group's client is invited whenever its upload would be accepted. A deferred group therefore has updates, and the reviewer needs no record of deferrals.

**Failed attempt.** Keeping the former floor of `1 - size` let a small group's client that had just uploaded pass the load shedding.

**Cost.** Under pressure, each upload also resolves its client's group.

**Tests.** `TestSmallAndIdleGroupsAreInvitedWhileNewClientsExceedTheQuota`, `TestInvitedClientHasThePriorityForItsUpload`.
