# The supplied nginx disabled every node

**Found by** an independent tester (a model).

**Symptom.** Three anonymous requests with a long path, or the documented rolling restart, gave every client a 502 for 8 to 11 s.

**Cause.** By default nginx disables an upstream for 10 s after one failure. A redirect that repeats a long path exceeded its 4 KiB header buffer, which counts as one.

**Fix.** `max_fails=0`, and a buffer above the node's header limit.

**Cost.** Each request can try a dead node first. A refused connection costs a round trip, and a silent node the connect timeout, which is therefore 2 s.

**Test.** `TestNginxDisablesNoNodeAfterAFailure`, which failed before the fix.

**Reruns.** Each of the finders' scripts passed three times after the fix, and so did one run of each control.
