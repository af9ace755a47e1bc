# A locale selected another language's model, or failed the check-in

**Found by** the independent testers `user` and `reports` (models): R4.8.

| Symptom | Cause | Fix |
|---|---|---|
| `zh-TW` got the Simplified model | The node and the publisher each matched by prefixes | `learn/locale` ranks the groups for both, with the likely scripts and canonical codes of `x/text` |
| `de_CH.UTF-8` or `zh_CN_#Hans` got a 400 | Only BCP 47 was parsed, and the header was not percent-decoded | `api.FormatLocaleKey` extracts language, script and region; other text is no hint |
| A Dutch device without data got the German model | The manifest omitted the locales of unpublished groups | It lists them, and names them in `unpublished_locales` |
| 20 clients disclosed a locale in 4% of the cases | They had to set 20 of 64 hash bits | An undisclosed count also lists its clients' contributor IDs |
| The manifest could rank first a large group in which few clients send a hint; found by comparing the two rankings | It multiplied the group's support by the share among its hints | The API states a group's `unhinted_share` |

**Design.** Python and Java have no data about languages, and `select_model` asks no node. So the publisher evaluates the ranking for every code of each language, script and region, and lists each key whose result differs from that of its prefix. The devices' prefix rule is unchanged, so those of 0.4.0 also get the right script. Only the syntax is written twice, with shared vectors.

**Rejected.** `language.Matcher` returns one best tag, but the ranking is by clients, and it falls back to other languages. An unpublished group's ID in `locales` would fail the parser of Python 0.4.0.

**Cost.** A manifest has the aliases of each language, and the regions that imply another script. It reveals that 20 clients of an unpublished group have a locale. The list of clients is removed at disclosure and by an erasure, and is in no backup.

**Remaining.** The manifest ranks by the rounded shares of the API, so two groups with nearly equal numbers of a locale's clients can be in another order than in a check-in, and a locale of under 2.5% of a group's hints is not listed for it. Exact shares would reveal one client's locale to a viewer.

**Tests.** `TestTableRanksEverySpellingAsCheckInDoes` is the property. Also `TestLocaleIsDisclosedByExactlyTheMinimumOfClients`, `TestLocaleHintIsNormalized` and the conformance scenario `selection_unpublished_locale`.
