# Python could not connect over a link with a long round trip

**Found by** an independent tester (a model).

**Symptom.** With a round trip of 3.2 s, every TLS handshake timed out, although `request_timeout` is 15 s. Go and Java completed the round.

**Cause.** The connect timeout was a constant 3 s, for a prompt failover.

**Fix.** Within a call it doubles with each pass over the endpoints that times out, up to `request_timeout`. The tester's script and its control now complete the round.

**Cost.** On such a link, a call without an idle connection loses at least its first attempt. Later attempts on unreachable nodes take longer.

**Test.** The conformance scenario `slow_handshake`, for all three libraries.
