# Communities on one line were not split

Found by an independent tester (a model): K34.

- **How it showed.** Three communities of 40 stayed in one group, with an error of 0.6.
- **Cause.** One side of any cut holds two communities. The separation was 2.7, against 27 for two neighbors alone.
- **Fix.** A failed search also cuts the first principal component at its most distinct gap. That cut, and that of a failed pair test, is tested on the clients next to it. Only a conclusive gain counts, which a continuum cannot reach.
- **Test.** `TestCollinearCommunitiesAreSplit`, with 3, 4, 5 and 7 communities.
- **Limit.** At a quarter of that spacing (a separation of 6, and half the error of local training), 3 or 4 communities are still not split.
