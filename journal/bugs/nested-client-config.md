# A nested `client_config` took quadratic time

**Found by** an independent tester (a model), as a lead.

**Symptom.** Validating 2,000 levels (24 KB) allocated 173 MB.

**Cause.** Each level decoded its whole subtree again, and built its path as a string.

**Fix.** Each document is decoded once, and the path is joined only for an error.

**Test.** `TestNestedClientConfigAllocatesLinearly`.

**Cost.** None.
