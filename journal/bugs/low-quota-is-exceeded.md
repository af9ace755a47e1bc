# Concurrent senders got three times a low update quota

**Found by** an independent tester (a model).

**Cause.** The bucket's level was capped at three bursts, so most uploads that were admitted during one commit were never charged.

**Fix.** The quota's bucket charges every accepted update. The cap remains after a change of the quota and after 10 s without a request, because the
updates of that time may have been accepted under another quota.

**Failed attempt.** Comparing the quota's value missed one that was lifted and set again within 10 s, and that node then refused uploads for minutes
(an independent tester, a model). The version of the settings is compared instead (`TestUpdatesWithoutQuotaAreNoDebt`).

**Cost.** Concurrent uploads can still exceed the burst once; the task then refuses until the quota has paid for them.

**Test.** `TestLowUpdateQuotaLimitsConcurrentSenders`, which failed before the fix.
