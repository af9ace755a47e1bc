# A mistyped bucket became a local directory

**Found by** the independent tester `reports` (a model): R1.5.

**Symptom.** `--to s3:/BUCKET` printed "Verified backup", and the bucket was empty.

**Cause.** Any text without `://` was a path.

**Fix.** A list of typos would never be complete, so the rule says what a directory is: an absolute path, or one whose first element is a plain name or an existing directory. `s3`, `~`, `$NAME` and a name with a colon are refused even if they exist, since 0.4.0 may have created them. A `FILE` that starts with a scheme and a colon is refused too.

**Cost.** A new relative directory with a dot in its first element needs `./`.

**Test.** `TestUnclearLocationIsRefused`.
