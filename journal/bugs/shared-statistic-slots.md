# A minority set a running statistic

**Found by** an independent tester (a model), with `minority_sets_running_statistic.py`.

With `min_release_clients = 100`, 15% of the clients moved a running mean from 1 to 1.5e8. The 200 contributors of a round were averaged in 24 slots before the median, and one faulty value corrupts a slot.

**Fix.** Each contributor has its own slot. A round keeps its values if the setting changes. Test: `TestMinorityDoesNotMoveStatisticOfLargeRelease`.

**Cost.** A group stores twice `min_release_clients` copies of the statistics once that exceeds 24. They are limited to 64 MB, so slots are still shared if the setting times the number of statistics exceeds 8 million.
