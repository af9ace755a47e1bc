# Four recorded limits, and whether they can be fixed

The developers recorded these (K20, K25, K41, K42). The first three stay open.

**A bias within the clipping limit (K25).** A fifth of the clients send one direction at just under the limit, and nobody reports losses. The error after 200 epochs, where honest clients alone reach 0.008:

| `clip_multiple` | 3 (default) | 2 | 1.5 | 1 |
|---|---|---|---|---|
| Error | 0.31 | 0.16 | 0.11 | 0.08 |

Even a limit at the typical norm leaves ten times the honest error, and would clip half of the honest clients. Such deltas are those of an honest minority with other data.
A median over directions needs each delta until the release, and a group keeps only their sum. `TestBiasedFifthWithinClippingLimitDoesNotMoveModel` is an expected failure.

**Regression over many releases (K20)** has no fix without noise. A release without noise is a function of its deltas, so enough releases with varying members determine a repeated one. A private task is the remedy.
`TestRegressionOverReleasesDoesNotIsolateUpdate` is an expected failure: from the served models alone, it recovers the delta of one of 16 clients with a cosine of 1.00.

**A colluding fifth (K41)** cannot be excluded by any sample that it can fill: `n` unanimous reports are all false with a probability of 0.2ⁿ. Certainty needs the votes of two fifths of a group for each release.
The quorum only sets the rate; [release-check.md](../release-check.md) has its price.

**The approximate dominance bound (K42).** The exact norm of a client's several deltas needs one model-sized vector for each slot, 16 for each group.
Bounding it by the parallel case against the measured sum passed 40 random histories. It was not kept: it leaves the limit by rows as it is, and overstates a client with `k` orthogonal deltas `k` times, which delays releases.
A buffer of 0.2.0 never stored rows. The 3 bits of a small group's move are its choice of a step, which any use of its updates reveals.
A [sketch of each slot](parallel-deltas-dominate-release.md) has since fixed the case in which one client supplied 60% of a release.
