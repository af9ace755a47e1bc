# A refused update failed the next Go round, and redirects lost a gateway's prefix

**Found by** the independent tester `clients` (a model), as leads. Shared scenarios then showed both, and the independent tester `handsets` (a model) the second behind nginx.

| Symptom | Cause | Fix |
|---|---|---|
| A Go or C round failed if the update of an earlier round was finally refused; Java and Python continued | The ask returned the error of the resend | The ask follows the resend, whatever its outcome |
| Behind a gateway with a path prefix, no library could follow a node's redirect for a named task | A node's `Location` lacks the prefix | A path of the API is resolved against the endpoint |

A relative `Location` would have needed no change in Go and Python, but released Java libraries refuse it.

**Tests.** The conformance scenarios `refused_upload` and `gateway_prefix`.
