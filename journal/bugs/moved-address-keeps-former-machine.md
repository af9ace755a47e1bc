# A former machine keeps its access after its address has moved (open)

**Found by** an independent tester (a model), on three processes with TLS and a proxy in place of DNS.

**Symptom.** The registered address of node 3 moved to a replacement with another certificate, while the former machine kept running. That machine then got a renewed certificate, and its outbound connections were reset.
Its peers accepted the new connections in 2 of 2 runs, although the address presented another certificate. The replacement stayed `recovering` until the former machine stopped. The benchmark's checks passed in every run.
Before [`confirmRenewal`](renewal-without-dials-loses-quorum.md), the peers logged refusals, and cut that machine off in 1 of 3 runs. 0.3.0 has no check.

If only the leader reconnects, the replacement joins while the follower stays connected to the former machine. The leader's crash then costs the quorum until that machine stops, in 0.3.0 too.

**Cause.** `confirmRenewal` asks for the current certificate on the established control connection, which leads to where the address pointed at the time of the dial. The former machine thus confirms itself.
Nothing dials the address again while that connection works, so its earlier certificate [stays accepted](replaced-machine-certificate.md) too.

**Workaround.** Stop the former machine first, or give the replacement a new address with `acfl member replace`.

**What a fix needs.** A node must dial first, and use the answer on the control connection only if that dial fails. The dial's timeout must then end within the caller's handshake, or a renewal without dials costs the quorum again.
That still accepts the former machine while dials fail, and under its earlier certificate. So a node must also dial each address periodically, and close all connections with that peer if another process answers.
Neither change was attempted.

**Tests.** `TestRenewedCertificateOfFormerMachineIsRefusedAfterAddressMoves` is an expected failure. `TestFormerMachineIsRefusedOnceMovedAddressIsDialed` is its control.
