# An owner with 0.4.0 left added fields stale

**Found by** the independent tester `chronicle` (a model), as a lead: Go's protobuf keeps unknown fields. Every added field was then traced through the code of 0.4.0. Nothing was run on mixed processes.

**Invariant.** A field is written during a rolling upgrade only if no step or edit of 0.4.0 can make it worse than its absence.

| Field | What 0.4.0 does beside it | Verdict |
|---|---|---|
| The samples, weights and next sums of a metric | It limits the count to 2,000 and keeps the squared weights, so a mean of 0.3 from 50,000 clients was shown as 0.25 ± 0.18. Its rows can repeat a client of the next batch, which then has too few | **Fixed:** until format 6 a metric has the running mean of 0.4.0 |
| `Gain.pending`, `bounded_gains` | It adds no trial to the lag, and keeps the bounds when it changes the runner-up. Either can permit a merge | **Fixed:** no measurement is bounded until format 6 |
| `vote_lag_sum` | It ends a measurement and keeps the sum | Too large a lag only prevents a merge. Too small a one equals the absence |
| `paused_entry`, `statistics_clients`, `public_statistics_client_count`, `restored_client_count` | | Never written in format 5 |
| `is_repetition`, `FoldRecord` | It replaces whole trials and checkpoints | Facts that cannot change. After its `restore --replace`, a `separated_child` that has a new ID counts as ended, so no rollback duplicates it |
| `keeps_inherited_model`, `replaced_mass` | It neither clears the first nor fades the second | The first is a fact about the group's creation, and the second only ranks locales for a replacement |
| `folded_children` | It drops them in a fold and a rollback, and does not renumber them in a replacement | A descent stays true. An origin with its former ID lies only in a withdrawal of all its group's entries |
| `excluded_share`, `excluded_at` | It records no new share | A stale share expires by its time, and only delays a retirement |
| `Contributors.min_count` | It follows a changed setting | After a raise the stale value withholds a model, which the absent one does not. Lowering and raising it under one such owner publishes what 0.4.0 would |
| `client_count`, `inherited_client_count`, `departed_client_count` | It applies updates without counting | Only a successor task has counts in format 5, and any update on an upgraded owner deletes them. Otherwise the error is at most the clients that migrate during the upgrade, and fades |
| `LocaleCount.client_ids` | Its erasure keeps the ID | The upgrade repeats those erasures. Each ID is still a distinct client |

**Rejected.** Removing every added field from the stored state in format 5. It needs a list of them, and each would be lost in every epoch, which nothing tests.

**Cost.** Until the format is raised, frequent clients weigh more in a metric, as in 0.4.0, and the reviewer merges no established group whose clients report losses.

**Tests.** `TestMetricStaysRightIfEarlierReleaseLimitsItsCount` and `TestGainIsBoundedOnlyOnceNoMemberHasEarlierRelease` failed before the fix.
