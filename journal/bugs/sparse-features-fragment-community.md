# Personal vocabularies fragmented a community

Found by an independent review (a model). The last section is K6.

- **How it showed.** 3,000 clients of one community, with 15% of their tokens from personal vocabularies, ended in 26 groups.
- **Cause.** The clients that overuse one token are just worth `group_cost`. The rule on crossed candidates compared each with a few others, which cover too few clients: 0 to 40% were crossed.
- **Fix.** The search pools all its small partitions, also those without a gain. Here 16 to 30 of them share as many clients as random sets do, and no candidate has over 1.6 times their median shift or separation. The searches that found the dialects of `dialects-hard` had at most 2. With 12 such partitions, a candidate now needs twice either median, or twice the cost, or a late arrival.
- **Failed attempt.** Without the last two conditions, Galician got no group in `languages-topical` (gap 0.63 instead of 0.15): it is no more distinct than the topics of Portuguese.
- **Test.** `TestOnlyTheDialectIsSplitFromClientsWithManySparseFeatures`.

| In process, one run each | Groups before | After | Mean loss before | After |
|---|---|---|---|---|
| That workload | 26 | 1 | 4.374 | 4.369 |
| With three dialects, of which both versions recover the same two | 26 | 3 | 4.381 | 4.375 |

On a real node, three runs of the first workload ended with 1, 2 and 5 groups, so the original script can still fail.

**Cost.** Among such features, a dialect that is less than twice as distinct, and saves under 0.1 nats, gets no group.

## What remains

- Stronger features still get groups: 18 with a share of 25%, and 38 in `TestPersonalVocabulariesDoNotFragmentCommunity`, an expected failure. A sample of under about 400 clients also shows too few features.
- One strong topic for each client gives disjoint sets, so this rule cannot apply. No rule on signatures or losses can: the same data also describes 200 dialects, each with its own phrases, and each saving more than `group_cost`. `max_groups` bounds the count.
  `TestOneTopicForEachClientDoesNotFragmentCommunity` is an expected failure: 30 topics give 30 groups.

## The cost narrows a promise

An independent review (a model) noted that every community that saves `group_cost` is promised a group (L05). That is not restored, since it conflicts with one group for one community.
Take the clients that overuse one token, and call them a dialect. No signature, delta or loss changes, and they save `group_cost`. One promise then demands a group for them, and the other forbids it.

A lower `maxFeatureRatio` was tried on the test's population, one run each. A cell has the group count, which should be 2, and whether the dialect has a group:

| The dialect's squared shift, in tokens | Ratio 2 (current) or 1.6 | 1.3 | Without the rule |
|---|---|---|---|
| 1 | 10, no | 10, no | 10, no |
| 1.2 | 10, no | 10, no | 9, no |
| 1.4 | 2, no | 9, yes | 10, no |
| 1.7 | 2, yes | 9, yes | 11, yes |
| 2 | 2, yes | 9, yes | 9, yes |

So removing the rule finds no further dialect here, and fragments the language. The first two rows also show that the rule does not always prevent that.
`TestFaintDialectIsSplitFromClientsWithManySparseFeatures` is an expected failure for the third row.
