# One device that repeated a large signature displaced its group

Found by an independent tester (a model).

- **How it showed.** 120 updates of one device, with its signature times 65,536, retired the group of 12 devices. Their error rose from 0.10 to 1.33.
- **Cause.** A seed's radius, against which an outlier's weight falls, was the median over updates.
- **Fix.** It is the median over clients: an update counts for `(gap / N)²`, and a client at most once in an epoch.
- **Test.** `TestRepeatedOutlierOfOneClientDoesNotDisplaceCentroid`. In the script the error stays at 0.10, also with `--steady`.
