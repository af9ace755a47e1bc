# A follower that was cut from the leader kept every payload

**Found by** an independent tester (a model).

**How it showed.** 30 s after 1,500 updates were published, that follower still held all 301 MB of them.

**Cause.** It received fragments from the other follower, but collected only by its own ledger, which no longer advanced.

**Fix.** The capacity report that the nodes exchange each second has the published version. A node without a leader collects payloads by the highest one.

**Test.** `TestFollowerThatIsCutFromTheLeaderCollectsPublishedPayloads` timed out without the fix.

**Cost.** One integer in each report.

**Open.** Such a node still keeps the blobs that it receives until the link heals. A version tells which payloads are garbage, but only the catalog, which that node lacks, tells which blobs are live.
`TestFollowerThatIsCutFromTheLeaderCollectsReplacedBlobs` is an expected failure.
