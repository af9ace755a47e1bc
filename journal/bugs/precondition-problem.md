# A 412 had no problem document

**Found by** an independent tester (a model), as a lead.

**Symptom.** A download with another ETag in `If-Match` got an empty 412.

**Cause.** `http.ServeContent` writes it.

**Fix.** It is the problem `precondition_failed`. The client libraries send no `If-Match`, so the Python and Java tables do not list it.

**Test.** `TestFailedPreconditionIsAProblem`.

**Cost.** One more error code.
