# A transition to a new base model never ended

Found by an independent tester (a model): K35.

- **How it showed.** 28 of 40 clients migrated. After 30 days the group was still anchored, so a new community got no group (error 0.7 to 1.0).
- **Cause.** Both stages waited for `transition_share` of the former clients.
- **Fix.** An anchored group with 16 migrated clients, or a majority, is tested once no other has followed for `retire_after_s`. With a majority, the transition ends after 4 times that. Outages do not count.
- **Tests.** `TestAnchoringEndsAlthoughFormerClientsHaveLeft`, `TestOnlyATransitionWithAMigratedMajorityExpires`.
- **Limit.** Without a majority the group competes and can be split, but is never merged or retired. The new task cannot tell departed clients from those that still run the old app, and a dialect must keep its group however late it migrates.

## The fix narrowed a promise

An independent review (a model) found that the expiry let the reviewer merge or retire a group of which 51 to 74% had migrated. The promise (O19) is 75%, however late.

- **Fix.** The expiry still ends the transition: the group leaves `acfl status`, and other groups can be merged into it. Its own protection (`Pool.AwaitsFormerClients`) now lasts until `transition_share`.
- **Test.** `TestInheritedGroupOutlastsExpiredTransitionUntilTransitionShare`.
- **What conflicts.** At any time, a task in which 30% have left has had the same requests as one in which they migrate a day later. So no rule removes the group in the first and keeps it in the second. The promise decides.
- **Cost.** Such a group can be redundant until an operator merges it or lowers `transition_share`.
