# A renewal cost the quorum while a follower could not dial

**Found by** an independent tester (a model), in 1 of 3 runs. It was a regression of [the certificate check](replaced-machine-certificate.md).

**Symptom.** With TLS, one of three nodes was stopped, and the follower's new connections were dropped while its established ones worked. After a renewal by SIGHUP, no node was ready.

**Cause.** The leader's next new connection had the renewed certificate, which the follower could confirm only with a dial. It then [made itself unreachable](undialable-peer-counts-node-as-reachable.md).
Two runs under load alone opened no such connection and passed. With a reset of the leader's connections, 5 of 5 runs lost the quorum; 0.3.0 lost it in 0 of 5, and so did the control without a renewal.

**Fix.** A node first asks for the current certificate on its established control connection, which leads to the registered address too. After any other answer, or 1 s, it dials as before. The quorum then held in 5 of 5 runs.
An earlier series is void: its proxy looked up each connection in a table of 50,000 sockets on an overloaded machine, and clusters failed to start with and without the fix. One run with the fix lost the quorum there, with no refused certificate.

**Rejected without an implementation.** Accepting any later certificate if the dial fails: a replaced machine's can be the later one.

**Cost.** One new peer method. A caller with an unknown certificate costs one round trip before the dial, or instead of it.

**What remains.** A peer of release 0.3.0 lacks the method, so its renewal still needs a dial. After the address has moved, the connection [leads to the former machine](moved-address-keeps-former-machine.md).

**Tests.** `TestRenewalIsConfirmedWithoutDial` fails without the fix. `TestNoHandlerRunsForReplacedMachine` fails if any answer confirms the caller.
`TestNodeThatCannotDialAfterRenewalOfLegacyPeerIsUnreachable` asserted the bug for every peer, and now has a peer without the method.
`TestReplacedMachineCannotReadData` passed if the handlers ran and only their replies were withheld; it now counts them.
