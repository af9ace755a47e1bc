# Leads that are no bugs, or cannot be fixed

Independent testers and reviewers (models) noted these from reading.

| Lead | Result |
|---|---|
| One cut link blocks a discard | Not shown. The worker at the cut link fails its step, and the leader gives the slice to another node. `TestDiscardFinishesDespiteOneCutLink` cuts each link of three nodes, and passed 10 times with no change to the code |
| The upgrade gate ignores a recovering node of 0.3.0 | No bug, from reading only. That node does not vote, and the gate requires an upgraded majority of all voters without it, so its stop costs no quorum. It cannot lead either, so waiting for it would stop publication. It is treated as a node that is down |
| 417 and 431 are not problem documents | A bug after all: [fixed for HTTP/1, and open for HTTP/2](protocol-refusals-without-problem.md). The [412](precondition-problem.md) is fixed |
| A token's `iat` | It is not validated, and RFC 7519 does not require that |
| Planted bugs escape the mutation tests (K67) | None escaped in 3 runs of the 19 cases of `TestMutationIsDetected`, which is too few to bound a rate under 1%. A seed does not fix the order of goroutines, so some rate remains. No schedule was changed |
