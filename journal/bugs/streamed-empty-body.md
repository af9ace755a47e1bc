# A request with a streamed empty body was taken to have one

**Found by** the independent tester `handsets` (a model): `streamed_empty_ask_is_refused.py`.

**How it showed.** An ask whose empty body was chunked got a final 400. The query of a resumable upload in that form got `offset_mismatch` instead of its receipt.

**Cause.** Both compared the declared length with 0, and an unknown length is -1.

**Fix.** An ask is refused only once a byte has arrived. A resumed upload of unknown length first looks for its receipt, which is also the right reply if it has content.
No other handler decides by the declared length.

**Tests.** `TestAskIsRefusedOnlyIfItsBodyHasBytes` and `TestQueryWithStreamedEmptyBodyGetsItsReceipt` failed without the fix.
