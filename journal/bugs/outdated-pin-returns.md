# An ended pin returned, and a device got an older model

**Found by** an independent tester (a model), with `outdated_pin_returns.py` and `minority_pin_returns.py` on 3 nodes. It was a regression of the [minority's pin](bad-substitutes.md).
A device got its substitute's version 35, then 39, then 35 again, with the errors 0.93, 0.49 and 0.93.

**Cause.** The router ignores a pin from the version at which it is outdated, but only the next epoch removes it. That epoch counted its reports first, and one of them gave the pin support again.

**Fix.** An epoch first removes the pins that were invalid at the previous version. A report then starts a new pin, of the latest release. Both scripts show the bug before the fix, and not after it.

**Test.** `TestReportDoesNotRestoreOutdatedPin`.
