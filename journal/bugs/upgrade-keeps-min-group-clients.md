# New tasks kept `min_group_clients` = 8 after the upgrade

**Found by** an independent tester (a model). A task that was created through an upgraded node had 8, and one through an added node 5.

**Cause.** `acfl init` of 0.3.0 wrote the former default into each `acfl.toml`, and the upgrade step changed only the existing tasks.

**Fix.** The step names the file too. A node cannot tell that value from an operator's choice, so it does not override it. There is no test, since only the changelog changed.
