# A community that drifted was split from itself (R3.5)

**Found by** the independent tester `learning` (a model). The first 5 to 8 clients to return were split off, all others followed, and the group was retired with its name and checkpoints.

**Cause.** The search compared new signatures with outdated ones.

**Fix.** If most of one side have changed their signatures, and under 4 of the other have reported since, the split is pending.
It is tested once 4 clients report on the outdated side, and dropped once 4 of that side's clients report on the other.

**Failed attempt.** Waiting only for the larger side passed the script. The property test with nightly dialects then showed the mirror image: the last clients to return were split off, several times a night.
A symmetric rule without memory would never split a nightly dialect whose data is new in each round, since one side is always the older. So the pending split keeps the time.

**Cost.** If clients have new data in each round, a dialect that is found outside its hours gets its group in its next ones.

**Tests.** `TestCommunityThatDriftsAsAWholeKeepsItsGroup`, `TestClientsThatDriftApartAreSplitOnceTheOthersReport`.
