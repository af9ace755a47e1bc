# A backup under load

## Problem

A backup needs every blob of one version. Its node first fetched them all onto its own disk at 32 MiB/s, and began again if a peer had collected one.
Peers keep a group's buffer for two epochs, and each retry needs a new one for every group. With a slow disk, `TestSlowBackupFinishesWhileEpochsReplaceItsBlobs` had not finished after 5 simulated minutes.
The fetched copies also stayed: on 7 of 12 nodes, a backup raised its node's blobs from 177 to 242 MB.

## Options

| Option | Verdict |
|---|---|
| Continue with the blobs that are still live, as a rejoining node does | The models would no longer match the client table |
| Fetch the short-lived blobs first | Still a race, which enough groups lose |
| Record the version in the ledger | Survives restarts, but needs a command, an expiry for a failed node, and the old catalog on every replica |
| **A lease in each voter's memory** | Chosen. It shrinks as blobs are written, and a restart counts as the loss of that node's fragments |

The same cluster then stayed at 136 MB. A backup of 964 MB from 50 groups, on 7 of 12 loopback nodes under load that were short of CPU time, took 109 s in one attempt.

A backup fails if more than a minority of the nodes restarts while it runs.
