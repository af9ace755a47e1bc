# A replaced machine's certificate could read and change all data

**Found by** the developers, with the fix for [a removed member](removed-member-certificate.md).

**Symptom.** After `acfl member replace`, the former machine could still call every peer method.

**Cause.** A certificate names a node ID, which the replacement keeps.

**Fix.** A member's connection is served only if its certificate equals the one at that member's registered address. A node dials that address unless its latest dial found the same certificate,
and refuses the caller if the dial fails. The result holds for the connection until the address changes, so a renewal interrupts no connection in use.
Raft messages and membership changes need the check too. Polls and probes do not, since a node that missed the replacement learns the new address from them.

**Rejected without an implementation.** Comparing IP addresses fails behind a NAT or a service. Storing the certificate's issue time in the membership changes the join protocol,
and excludes a node whose renewal came from a clock that is behind.

**Cost.** One more TLS handshake for a connection that arrives first after a start or a renewal. A node that has been unable to dial a peer since its start [is unreachable for that peer](undialable-peer-counts-node-as-reachable.md).
A connection that was unused until after a renewal is refused, and closed after 1 s.

**What remains.** If the replacement has the same address, the former certificate is accepted until a node has dialled the new machine, and on connections that stay open.
A forged poll can still give a false membership to a node without a leader. Without TLS there is no identity to check.

**Tests.** `TestReplacedMachineCannotReadData` fails without the fix. It ran without TLS, and so without certificates; it now has them, and also covers an open connection, a membership change,
a heartbeat, and a restart while the replacement is down. `TestRenewalOfCertificateInterruptsNoCall` and `TestUncheckedConnectionFromBeforeRenewalIsReplaced` cover renewals.

**On processes.** The former certificate read the task list before the fix, and was refused after it. A rolling upgrade from 0.3.0 with TLS, and every rotation under `acfl verify`, passed.
