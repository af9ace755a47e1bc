# The two arms of an A/B test published models that differed by a few clients

**Found by** the independent tester `buckets` (a model): `copied_task_publishes_close_model.py`. Release 0.4.0 has it too. The difference of two public files had exactly the private values of six clients.

**Cause.** A restore under another name copied the clients that count towards the next publication, so both tasks spent the same ones.

**Fix.** Such a restore records its own version as each group's last publication. The existing rule then requires 100 clients that the copy has applied itself. No ledger rule changes.

**Cost.** A copy publishes nothing at first. Letting it continue from the original's last public model would still share the clients between that model and the backup.

**In the same place.** A named task that was restored as `default` got its model's ID, as the independent tester `console` (a model) read in the code. Devices and publishers then took it for any earlier default task of that model. It now gets a random ID.

**Tests.** `TestCopyOfATaskPublishesOnlyTheModelsOfItsOwnClients` and `TestRestoreAsTheDefaultTaskGivesANewTaskID`.
