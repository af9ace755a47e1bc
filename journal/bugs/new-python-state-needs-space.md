# A new Python client failed on a full disk

**Found by** the independent tester `devices` (a model), in its fault runs. The manual says that a check-in succeeds, as it does in the other libraries.

**Cause.** Opening a state created its table, and a new client or task wrote its IDs.

**Fix.** An empty file that cannot grow reads as empty, keeps its lock, and gets its table with the first write. The IDs are staged like the version floor, so that write includes them.
An upload still fails before it is sent. A state in memory was no option, since it would send updates that a restart forgets.

**Tests.** The conformance scenario `full_disk_new_state`, and `test_new_state_on_full_disk_is_created_by_a_later_write`.
