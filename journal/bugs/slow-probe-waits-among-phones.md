# A probe with a late ClientHello waited among the phones

**Found by** `scripts/measure-handshake-overload`.

**How it showed.** In one run, both requests of `curl` to one overloaded node were shed after 9 s.

**Cause.** A connection without a ClientHello after 100 ms had the empty class. So have the libraries if they dial an IP address, since they then send neither a server name nor a protocol.
That `curl` was late on its busy cores is inferred, not observed.

**Fix.** Such a connection has a class of its own. That has no cost.

**Test.** `TestSlowProbePassesPhonesWithoutExtensions` failed before.
