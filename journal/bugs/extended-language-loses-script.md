# `zh-cmn-Hant-TW` selected the Simplified Chinese group

**Found by** the independent tester `runtimes` (a model): `extended_language_tag_loses_script.py`. Release 0.4.0 has it too.

**Cause.** The pattern of a locale took the extended language, and all after it, for a suffix.

**Fix.** Go and Python drop the prefix `zh` of seven Chinese languages. Java's `Locale` does so itself. A rule for any three letters would misread `en-USA` and Android's `de-rCH`, and other extended languages lose only their region.

**Test.** Three more vectors in `api/testdata/locales.json`.
