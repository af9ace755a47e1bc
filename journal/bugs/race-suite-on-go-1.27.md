# Two tests failed in the race suite

**Found by** CI, which runs that suite with Go 1.27.

- `TestInputBeforeAuthenticationIsBounded` failed each time. From Go 1.27 on, net/http refuses a request with over 500 header values, so the test's requests held no memory.
  They now have 490 longer ones, on more connections. The first guess was a fault of the node's memory estimate.
- `TestPageOnRealNodes/200_groups` failed once, while all packages started. Its node waited over a second to apply an entry, and so refused requests, as it must.
  That limit scales with `peer.election_timeout`, which the dashboard's clusters of one node now set to 10 s. The failure was not reproduced.
