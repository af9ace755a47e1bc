# A transition to a new base model never ended

Found by the independent tester `known` (a model): N2.8 and K35.

- **How it showed.** 28 of 40 clients migrated. After 30 days the group was still anchored, so a new community got no group (error 0.7 to 1.0).
- **Cause.** Both stages waited for `transition_share` of the former clients.
- **Fix.** An anchored group with 16 migrated clients, or a majority, is tested once no other has followed for `retire_after_s`. With a majority, its protection from merges ends after 4 times that. Outages do not count.
- **Tests.** `TestAnchoringEndsAlthoughFormerClientsHaveLeft`, `TestOnlyATransitionWithAMigratedMajorityExpires`.
- **Limit.** Without a majority the group competes and can be split, but is never merged or retired. The new task cannot tell departed clients from those that still run the old app, and a dialect must keep its group however late it migrates.
