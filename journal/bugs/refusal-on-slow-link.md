# An early refusal was lost on a slow link

**Found by** an independent tester (a model). A client that reads only after it has written sent 1.4 MB
at 32 KiB/s with an invalid token, and got a broken pipe in place of the 401.

**Cause.** The node discarded a refused body under one deadline of `transfer_timeout`, whatever its size.

**Fix.** The deadline grows by `min_bytes_per_second` with the bytes that have arrived. A deadline from `Content-Length`
would let a caller without a token hold a connection for hours without sending.
A stalled refused body is now closed after 34 s instead of 30.

**Tests.** `TestRefusedUploadOnSlowLinkIsReadToItsEnd` fails without the fix.
`TestStalledRefusedUploadIsClosedWhateverItsDeclaredLength` checks the bound.
