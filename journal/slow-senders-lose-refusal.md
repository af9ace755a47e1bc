# Beyond 2,048 slow senders with an expired token, the oldest lost their 401

**Found by** the independent tester `tester-history` (a model), in the unreleased fix of [the unread replies](unread-anonymous-replies.md).

**Cause.** A reply stayed counted while the node read the rest of the refused body.

**Fix.** The body is read after the reply has left the count. The request's headers are freed first, and `limits.max_connections` bounds the rest.

**Test.** `TestSlowSendersOfRefusedBodiesAreNoUnreadReplies`, which fails without the fix.
