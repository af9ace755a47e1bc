# Beyond 2,048 slow senders with an expired token, the oldest lost their 401

**Found by** the independent tester `tester-history` (a model), in the unreleased fix of [the unread replies](unread-anonymous-replies.md).

**Cause.** A reply stayed counted while the node read the rest of the refused body.

**Fix.** The body is read after the reply has left the count. A request with over 100 header fields is closed instead, and `limits.max_connections` bounds the rest.

**Failed attempt.** Freeing the headers missed the trailer's names and the router's copy of the request: 3.8 GB at 6,000 connections (the independent tester
`check-edge`, a model; `TestRefusedRequestWithManyFieldsIsNotKept`).

**Test.** `TestSlowSendersOfRefusedBodiesAreNoUnreadReplies`, which fails without the fix.
