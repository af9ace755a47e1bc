# The two arms of an A/B test published models that differed by a few clients

**Found by** the independent tester `buckets` (a model): `copied_task_publishes_close_model.py`. Release 0.4.0 has it too. The difference of two public files had exactly the private values of six clients.

**Cause.** A restore under another name copied the clients that count towards the next publication, so both tasks spent the same ones.

**Fix.** Such a restore, and every `restore --replace`, restarts each group's count of clients. The existing rule then requires 100 clients that the task has applied itself. No ledger rule changes.

**Failed attempt.** At first the copy recorded its version as each group's last publication. That needed format 6, so it missed a rolling upgrade, and it missed the promotion of a copy by `--replace`. The independent tester `quotas` (a model) showed both, the latter with `replace_publishes_close_model.py`.

The second fix kept the open mean of the running statistics, so two public means shared 95 of their 100 clients. The independent tester `copies` (a model) showed that with `copy_publishes_overlapping_statistics.py`. That mean now restarts too (`TestRestoredGroupStartsANewMeanOfItsStatistics`).

**Cost.** A copy publishes nothing at first. Letting it continue from the original's last public model would still share the clients between that model and the backup.

**In the same place.** A named task that was restored as `default` got its model's ID, as the independent tester `console` (a model) read in the code. Devices and publishers then took it for any earlier default task of that model. It now gets a random ID.

**Tests.** `TestCopyOfATaskPublishesOnlyTheModelsOfItsOwnClients`, `TestReplacementPublishesOnlyTheModelsOfLaterClients` and `TestRestoreAsTheDefaultTaskGivesANewTaskID`.

**Open.** The independent tester `repairs` (a model) showed that a restore under the same name still keeps the open mean of the statistics: two public files shared 95 of 100 clients. Untried: clear its clients in every restore.
