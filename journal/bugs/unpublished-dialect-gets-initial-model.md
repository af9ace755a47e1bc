# A dialect without a published group got the initial model

**Found by** the independent tester `libraries` (a model). It was a regression of [the fix of the locales](locale-selects-other-language.md).

**Symptom.** A new `de-CH` device without data had the loss 3.47 of the initial model. The German model, which the manifest listed for it, has 2.47.

**Cause.** A locale counted as unpublished whenever its best group was.

**Fix.** The publisher then puts first the locale's best published group in which most hints have the same language and script. Only without one is the locale unpublished. No library changes.

**Rejected.** Taking any listed group: a French group with a few Dutch hints is listed for `nl`.

**Tests.** `TestUnpublishedDialectGetsOnlyAModelOfItsLanguageAndScript` failed before. The script showed the bug before, and not afterwards or as a control.
