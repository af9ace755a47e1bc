# The first update after an outage retired every other group

Found by independent testers (models). It showed after a week without traffic, and when an ended task resumed.

**Cause.** The outage was the largest group's longest gap, which only that group's next update recorded.

**Fix.** The replicated state records how long the task takes to hear from 8 distinct clients (8 bits of a 64-bit mask), including the open interval. A few test devices therefore do not hide an outage.
State of 0.3.0 starts its interval at the last update of any group.

**Test.** `TestGroupRetiresOnlyWhileOtherClientsReport`, which includes an upgrade during the outage.

**Cost.** A task with fewer than about 8 reporting clients retires no group for absence.
