# A node that could not dial a peer refused its calls, but counted as reachable

**Found by** an independent tester (a model). It was a regression of [the certificate check](replaced-machine-certificate.md).

**Symptom.** With TLS, a follower restarted while its outbound connections were dropped. Flushes took up to 7.8 s instead of 0.2 s. As the last node of an upgrade from 0.3.0, it stalled all publication.

**Cause.** It completed handshakes and answered pings, so its peers assigned it work and waited for its release probe. It refused each call after its own dial had timed out.

**Fix.** The check of a control connection precedes the hello, and a failed dial closes the connection. So the node is unreachable for every caller, also in 0.3.0.
After a renewal, a bulk connection that cannot be confirmed also closes the earlier control connection.
A node with an outdated address learns the new one from polls and probes, so those use a bulk connection while a peer is down, and never wait for its dial.

**Rejected without an implementation.** Withholding pongs: each new handshake would make the node reachable for 1 s. A flag in the pong: 0.3.0 would ignore it.

**Cost.** The first control connection after a start or a renewal can wait for one more handshake. With TLS, a poll of a peer that is down dials one more connection, which stays open.
Polls from 0.3.0 do not reach a node that cannot dial their sender.

**Tests.** `TestNodeThatCannotDialAfterStartIsUnreachable` and `TestNodeThatCannotDialAfterRenewalOfLegacyPeerIsUnreachable` fail without the fix.
The last case of `TestReplacedMachineCannotReadData` expects a closed connection instead of an error reply, and checks that the connection was open before each call.
