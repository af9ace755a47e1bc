# A raised `min_publication_clients` did not apply to the current heads

**Found by** the independent tester `procedures` (a model): `raised_publication_minimum_is_ignored.py`. A group of 120 clients was published under a setting of 1,000.

**Cause.** A contribution version was stored without the count for which it was computed.

**Fix.** The group stores that count. A version is reported only for a setting up to it, and the first step under a higher one clears the versions of all its models.
The state of 0.4.0 has no count. The length of its list of clients replaces it, since that is capped by the setting of the last step.

**Cost.** After the setting rises, a group waits for its next release with enough clients. So does a group of 0.4.0 whose list an erasure or a reset has shortened.

**Test.** `TestHeadHoldsEnoughClientsForTheCurrentSetting` changes the setting at random. Without the fix a head of 10 clients passed for 19.
