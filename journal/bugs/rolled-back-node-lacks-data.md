# A node on an older image passed as healthy without its data

**Found by** an independent tester (a model). It is the rollback half of K13, and for blobs a new case.

**Symptom.** Node 2 started on an older image that no peer contradicted, and `acfl cluster status` succeeded. Node 1 then lost its disk within 2 s,
and with it 10 acknowledged updates, or a published model.

**Cause.** Only a node with an empty disk waited for the open epochs and its blobs.

**Fix.** After every start a node waits until the updates accepted so far are published, and restores its share of the blobs. Until then it is an
unavailable member, so `acfl cluster status`, on which the procedures wait, fails. Its own status has the state `repairing` instead of `serving`.

**What remains.** A `repairing` node counts as a lost disk: a second loss in that time can still lose the data. Refusing clients until
the repair would cost every restart an epoch, and a restart of all nodes could not publish that epoch.

**Cost.** After a restart, `acfl cluster status` succeeds, and the node reports `serving`, about one epoch later. The status has one more state.

**Test.** `TestRestartedMemberIsUnavailableUntilEarlierUpdatesArePublished`, `TestNodeWithoutItsPayloadsDoesNotReportServing`.

**Rerun.** The finder's script passed for blobs. For payloads it ends in its set-up, because it expects `acfl cluster status` to succeed before the publication.
