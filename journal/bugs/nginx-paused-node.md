# Behind nginx, a paused node stalled rounds for a minute

**Found by** an independent tester (a model).

**Symptom.** With one of three nodes paused, 12 and 18 of 40 rounds took 56 to 61 s. With direct endpoints, all took at most 2 s.

**Cause.** `proxy_connect_timeout` does not cover the `keepalive` connections, whose read timeouts were 60 s and 10 minutes.

**Fix.** The clients' routes have read and send timeouts of 15 s. In two runs of the same script, the slowest round took 16 s and none failed.
After such a timeout, nginx does not repeat an upload on another node, whose refusal would hide that the paused node can still accept it.

**Test.** `TestNginxTimesOutSilentNodeBeforeClientDoes`.

**Cost.** A running node that sends nothing for 15 s on these routes counts as failed. A timeout of 2 s is not possible, since a node can wait 5 s for a quorum.
