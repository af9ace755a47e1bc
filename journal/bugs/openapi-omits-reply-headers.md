# The OpenAPI document omitted four headers of replies

**Found by** the independent tester `boundaries` (a model), who checked recorded replies against it.

**Fix.** It now declares `Acfl-Evaluate` for a receipt, and the three headers of a group's served model.

**Test.** `TestOpenAPIDeclaresEveryHeader` failed for those three. It would not notice the first, which is also a header of requests. **Cost.** None.
