# Client data in rows

**Problem.** A group's mean losses and its centroid were running means. Two readings of `GET /v1/groups` around one upload gave that client's loss,
and `map_position` gave linear functions of its signature. An erasure guessed whether a mean was "essentially one client's", from one tracked client.
That missed a mean of two to four clients, and every centroid that was estimated from samples.

**Losses** wait in rows, one for each client, until `min_release_clients` clients have one. The batch's weights are capped at that of the client with the
`min_release_clients`-th largest, so no client has more than that fraction, and no threshold is needed.
Equal weights would do that too, but would give busy clients, who are in more batches, more weight. Cost: a smaller group shows no loss.

**Centroids.** The design asked for signature rows. Options, none of them timed:

| Option | Finding |
|---|---|
| A row with each client's signature | It needs sums for each client in the epoch, a second layout of the centroid's blob, and rules for merges. It still needs a tracked client, since one client can come to dominate an old centroid |
| The keys and shares of the heaviest `min_release_clients` - 1 clients (chosen) | The shares sum to 1 exactly while the centroid has fewer clients, so one list states both conditions. An erasure resets such a centroid, and up to three other clients must send a signature again |

The push of a rival's signature, a few percent of a pull, is not tracked.

**The map** omits personal centroids, and rounds to 1/64 of its extent. Positions from the entries' anchors would need no rounding, but a private task has no anchors.

**Tests.** `TestNoChangeOfMeanLossIsOneClients` and `TestErasedSignatureRemainsOnlyInAggregate` are properties over random histories.
`TestErasureRemovesSignatureAndLossesAfterRandomHistories` searches the bytes of backups.
