# Python rewrote a static host's redirect

**Found by** the independent tester `libraries` (a model). It was a regression of [the fix for gateways](libraries-disagree-on-refusal-and-redirect.md).

**Symptom.** `select_model` failed after 8 redirects if the host redirected `/current/FILE` to `/v1/FILE`.

**Cause.** The connection resolved every `Location` that starts with `/v1/` against its endpoint, as it must for a node behind a gateway.

**Fix.** It leaves a static host's redirect unchanged, as Go does.

**Tests.** `test_redirect_of_a_static_host_is_not_rewritten` failed before. The script showed the bug before, and not afterwards or as a control.
