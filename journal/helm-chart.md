# A Helm chart in which each pod has only its own key

**Problem.** The manifest's StatefulSet mounted one Secret with every node's private key into each pod's init container, and so sent all keys to each worker.
An upgrade also has to keep the names `acfl-N.acfl-nodes`, which are in the ledger and in the certificates, and the claims `data-acfl-N`.

| Option | Why not |
|---|---|
| One StatefulSet, with `subPathExpr` selecting the pod's part of the Secret | Each worker still receives all keys. A pod cannot be pinned to a zone |
| One StatefulSet, and a Job for each node that copies its key to the volume | The Job races with the pod for the volume at each rotation, and keys end up in volume snapshots |
| A StatefulSet for each node | Its controller sets the host name to `acfl-N-0`, so existing clusters would lose their addresses |
| A Deployment for each node | `helm upgrade` would restart all nodes at once |
| **A ReplicaSet for each node** | Chosen. It sets `hostname` and `subdomain`, and never replaces a running pod |

The other options were rejected on reading, not built.

**Cost.** `kubectl rollout restart` is gone. A rolling restart is a one-line loop, whose gate is `acfl cluster status` in `helm test`, where the StatefulSet waited only for readiness.
A ReplicaSet creates the next pod while the last one terminates. The anti-affinity keeps it off that worker and the `ReadWriteOnce` volume from attaching elsewhere; no kubelet has confirmed that.

The chart passes `--zone` from the value that selects the worker, so the zones that `acfl cluster status` checks cannot differ from the placement.

**Wrong guess.** The first upgrade check assumed four nodes, as on the main branch. The released manifest has three, so the upgrade step sets `replicas`.

**One complete run.** A script stood in for the kubelet beside that control plane, and ran each container in a chroot as user 65532, with BusyBox, its own network namespace and the real host names.
The manual's commands upgraded a 0.3.1 cluster with all 263 updates. On six nodes they then did a rolling restart and replaced a volume under load (3,843 acknowledged, all applied),
added and removed a node, and backed up to MinIO.
