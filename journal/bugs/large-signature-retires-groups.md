# One large signature retired every other group

Found by an independent tester (a model). After one update with its signature times 65,536, its group won every client, and the reviewer retired the others.

**Cause.** `estimateCentroid` started from the plain mean, and its three passes had not converged when it took the noise. The ranking subtracts that noise from the distance.

**Fix.** The first pass discounts signatures far from the one of median norm. The same kind, found by reading:
a seed whose only signature was an outlier won half the space, so the subtracted noise is at most 16 times the signature's squared norm;
a repeated outlier pushed its rival without bound, so it has no rival. Each epoch replaces a stored noise above 4 times the squared radius, which repairs state of 0.3.0.

**Tests.** `TestRefitWithOneLargeSignatureMovesNoClient`, `TestSeedOfOneOutlierAffectsNoOtherSeed`, `TestEpochRepairsStoredCentroidNoise`.

**Cost.** One more dot product in each competition, not benchmarked. The workloads are in [retirement-damages-successor.md](retirement-damages-successor.md).
