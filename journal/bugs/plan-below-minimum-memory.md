# `acfl plan` printed less memory than the manual requires

**Found by** the independent tester `console` (a model).

**How it showed.** For small models it printed 1 GiB, where operations.md asks for 1.25 GiB plus 100 bytes a parameter.

**Cause and fix.** The estimate began at the smallest valid setting. It now begins at the manual's minimum.

**Test.** `TestMemoryIsAtLeastTheDocumentedMinimum` failed before.
