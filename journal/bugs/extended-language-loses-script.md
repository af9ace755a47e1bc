# `zh-cmn-Hant-TW` selected the Simplified Chinese group

**Found by** the independent tester `runtimes` (a model): `extended_language_tag_loses_script.py`. Release 0.4.0 has it too.

**Cause.** The pattern of a locale took the extended language, and all after it, for a suffix.

**Fix.** Go and Python drop the extended language after `zh`, for seven Chinese languages. A rule for any three letters would misread `en-USA` and Android's `de-rCH`, and other extended languages lose only their region.

**Failed attempt.** Dropping the prefix instead, as BCP 47 does, sent `zh-yue-HK` to the largest group of any language, since only `cmn` falls back to Chinese. The independent tester `exports` (a model) showed that with `extended_chinese_tag_gets_english_group.py`.

**Test.** Three more vectors in `api/testdata/locales.json`.

**Still open.** The independent tester `bursts` (a model) showed that `yue-HK`, Java's form of `zh-yue-HK`, ranks other groups (`TestBothSpellingsOfCantoneseRankTheSameGroups`, an expected failure). Keying both as `yue-hk`, with a fallback to `zh`, is untried.
