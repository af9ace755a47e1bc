# Beyond 2,048 slow senders with an expired token, the oldest lost their 401

**Found by** an independent tester (a model), in the unreleased fix of [the unread replies](unread-anonymous-replies.md).

**Cause.** A reply stayed counted while the node read the rest of the refused body.

**Fix.** The body is read after the reply has left the count, and after the request's header and trailer maps are freed. The router changes the request
in place, so that net/http keeps no copy. `limits.max_connections` bounds the rest.

**Failed attempts.** Freeing only the headers missed the trailer's names and the router's copy of the request: 3.8 GB at 6,000 connections (an independent tester, a model). Closing a request with over 100 fields then broke the promise that an early refusal arrives (a review by a model).
`TestRefusedRequestWithManyFieldsIsNotKept` asserted that closing; its successor measures the memory itself.

**Tests.** `TestSlowSendersOfRefusedBodiesAreNoUnreadReplies` and `TestRefusalOfRequestWithManyFieldsArrivesAndFreesThem`, which fail without the fix.
