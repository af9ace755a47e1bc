# One failed connection repeated a whole epoch

**Found by** the developers (models), in the logs of [the runs on twelve machines](../zone-loss-on-machines.md). On saturated links a handshake timed out or a connection hung now and then.
That failed an owner's call for a partial sum, and so the attempt. The owner was then excluded for eight epochs, and the others had to fetch its groups' vectors.

**Invariant.** The failure of a connection to a node that stays reachable fails no attempt.

**Fix.** The transport sends a call of a repeatable method again, at most once for each lane. These are the four steps of an epoch, the write and the fetch of a blob, and the fetch of a payload.
A call to a node that is down still fails at once, so a real failure is detected as fast as before.

**Failed attempts.** The plan was to repeat only the partial sum's call, in the owner. The test then failed in the leader's calls, in the writes of blobs, and in their fetches, so the repetition moved to the transport.
One repetition was too few: a reset breaks all four lanes, and the second call can take one that has not noticed yet.

**Cost.** If every new connection hangs although the node answers its pings, a call fails after 20 s instead of 4. The epoch's timeouts and the hedging of blobs do not wait for that.

**Left.** A node that is silent for a whole second counts as down, which still costs an attempt. The twelve machines did not run again.

**Tests.** `TestFailedConnectionToReachableNodeFailsNoEpochAttempt` resets the leader's or a follower's connections in each round trip of an epoch, and fails without the fix.
`TestOnlyRepeatableCallToReachablePeerIsSentAgain` holds the bounds.
