# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. It describes the code of its date;
[the manual](../README.md#documentation) describes today's. [bugs/](bugs) has one entry for each bug. Its scripts, and IDs of promises such as L20, are its finder's and not in this repository.
*Replaced* marks a design that the code no longer has, and *partly replaced* one of which some remains.

## Consensus and recovery

- [What the ledger holds, and who computes an epoch](ledger-and-epochs.md)
- [The Raft loop](raft-loop.md): batched messages and reads, and failover
- [The client table](client-table.md): deduplication for 20 million clients
- [A lost or rolled-back disk](disk-recovery.md). *Partly replaced* by the next
- [The restart rule, and identity by dialing](restart-rule-and-identity.md)
- [Lost state is recovered in whole units](lost-state-in-whole-units.md)
- [A slow disk](slow-disk.md). *Partly replaced* by one latency for [slow nodes](slow-nodes.md)
- [Several tasks in one Raft group](tasks.md)
- [One stored format, and an upgrade that stops the cluster](one-stored-format.md), and [the check of that upgrade](compatibility-0.4.0.md)
- [Changing ledger rules in a rolling upgrade](rolling-format-upgrade.md)

## Storage and backups

- [Segment files](segment-files.md), and [erasing payloads in place](segment-holes.md)
- [Payload replication](payload-coding.md): fragments and hedging. Its batching is *replaced* by [the flush interval](flush-interval.md)
- [One stored form for every vector](chunked-blobs.md): coded chunks
- [Models in 12 bits, and eight snapshots](rounded-models.md)
- [The ledger decides retention, and the leader seals](retention-in-the-ledger.md)
- [Admitting only what can be published](disk-space.md). Its reserve is *replaced* by [a bounded one](memory-and-reserve.md)
- [The cluster creates only what its disks carry](disk-plan.md)
- [A backup under load](backup.md). Its leases are *replaced* by [retention records](retention-in-the-ledger.md)
- [A backup that delays no update](backup-without-backlog.md)
- [Backups in a directory or a bucket](backup-destination.md)
- [A restore over a live task](restore-over-live-task.md)
- [What a destination knows about its tasks](backup-inventory.md)

## Epochs

- [One engine for the cluster and the simulator](engine.md). Its rolling upgrade is *replaced* by [one stored format](one-stored-format.md)
- [The cost of an epoch](epoch-traffic.md), and [its bursts](epoch-bursts.md). *Partly replaced* by the next, and by [the flush interval](flush-interval.md)
- [Holding a group's updates until it is due](held-updates.md)
- [One group stores the trunk](stored-trunk.md)
- [The working model exists only with `--audit`](working-model-is-optional.md)
- [A lost zone](zone-loss.md), and [the same on twelve machines](zone-loss-on-machines.md)

## Requests and load

- [Slow, stalled and flooding clients](admission.md). Its rationing of memory is *replaced* by the next
- [Resumable uploads, and slow bodies on disk](resumable-uploads.md)
- [The HTTP limits derive from the configuration](limits-from-configuration.md)
- [Restarts, overload and distant sites](restarts-and-overload.md)
- [Overload: handshakes last](overload.md)
- [Pacing](pacing.md): who is invited to train
- [Limiting rounds, not uploads](round-budget.md)
- [Deferring phones under congestion](congestion-limit.md)
- [One flush interval for the cluster](flush-interval.md)
- Where the time and the bytes go: [the leader](leader-load.md), [tail latency](tail-latency.md), [a check-in's CPU time](check-in-cost.md), [peer traffic](peer-bytes.md)
- Kernels: [vectors](vector-kernels.md), [packing and sketches](packing-and-sketch-kernels.md), [uploads and releases](upload-and-release-kernels.md)

## Encodings and delivery

- [The default encodings](encodings.md). *Partly replaced* by the next
- [Packed updates and models](packed-encoding.md). Its chains of differences are *replaced* by [direct differences](client-bytes.md)
- [One node packs each download](shared-encoders.md). Its bases in memory are *replaced* by [stored bases](stored-bases.md)
- [Graphs, external tensors and a public directory](static-delivery.md)

## Grouping

- [Telling a dialect from a topic](split-test.md). Its gap tests are *replaced* by the next
- [Splitting by benefit](split-benefit.md), and [a cost for each group](group-cost.md). Their two thresholds are *replaced* by the next
- [One criterion for splits and merges](one-criterion.md)
- [Measured results calibrate predicted gains](calibrated-predictions.md)
- [Features are measured once for a group](features-of-a-group.md)
- [Rare dialects in a large fleet](rare-dialects.md)
- [Discovery of a thousand communities](discovery-at-scale.md)
- [Clients that mix two communities](mixed-clients.md)
- [What each part of the method earns](grouping-ablations.md)
- [Group names and history](group-history.md)
- [Replacing the base model](base-model.md)
- [A group's size counts its clients](group-sizes.md)
- [A drifting community's ID](continuation-of-a-drifting-group.md): a bounded wait. Its swap of IDs is *replaced*
- [Proposed fixes that lost, and a check of missed dialects](experiments-that-lost.md)

## Training and serving

- [The model step](step-rule.md). *Partly replaced* by the next
- [The server optimizer](server-optimizer.md), [its trust region](trust-region.md), and [step control by trials](step-control.md)
- [The aggregator](aggregator.md): weights, clipping and the release condition
- [Departed clients](departed-clients.md)
- [Isolation between groups](group-isolation.md)
- [Running statistics](running-statistics.md)
- [The release check](release-check.md)
- [Which model a check-in returns](routing.md). *Replaced* by the next
- [Served models are immutable entries](model-registry.md)
- [A metric as a mean over clients](metric-periods.md)

## Privacy

- [Differential privacy](privacy.md)
- [Erasing a client](erasure.md). Its guesses about means are *replaced* by the next
- [Client data in rows](client-rows.md)

## Client libraries

- [Failover](client-failover.md)
- [The device rule, and writes with an unknown outcome](device-rule-and-unknown-outcomes.md)
- [The Python client](python-client.md), and [the cost of its round](python-round-cost.md)
- [What it infers about a learner](python-learners.md), [Adam on clients](adam-clients.md), and [a Flower client's signature](flower-signature.md). *Partly replaced* by the next
- [Declarations instead of detection](python-declarations.md)
- [The Java client, and the conformance suite](java-client.md)
- [A round in Go and Java](go-and-java-rounds.md), and [its memory](client-memory.md)
- [Exporting the gradient graph](gradient-graph.md), and [training from it in Java and C](phone-libraries.md)

## Tools and deployment

- [Checking exactly-once in the parameters](verification.md)
- [What the fault tests reach](fault-test-reach.md), and [the review of the checks and promises that changed after 0.4.0](changed-checks-after-0.4.0.md)
- [The load generator](load-generator.md), and [its load for many large models](target-load.md)
- [What a simulated client computes](simulated-clients.md), and [replaying a trace](replay-and-comparison.md)
- [A neural benchmark](neural-benchmark.md)
- [`acfl plan`](sizing.md)
- [A Helm chart in which each pod has only its own key](helm-chart.md)

## Measurements and reviews

| Release | Entries |
|---|---|
| Before 0.1.0 | [The baseline](baseline.md) |
| 0.1 | [Results](results-0.1.1.md), [performance](performance-0.1.1.md), [scale](scale.md) |
| 0.2 | [Performance](performance-0.2.0.md) |
| 0.3 | [The cost of the fixes](cost-of-fixes-0.3.1.md), [weakened promises](weakened-promises.md), [weakened tests](weakened-tests.md), [the status of recorded bugs](bugs/status-of-recorded-bugs.md) |
| 0.4 | [The deployed loss](deployed-loss-matrix.md), [model quality at the release](results-0.4.0.md), [the target on real machines](target-on-machines.md), [where its time goes](where-the-time-goes.md), [the local figures](release-figures-0.4.0.md), [the independent check](promise-check-0.4.0.md), [replaced tests](replaced-tests-0.4.0.md), [the code review](code-review-0.4.0.md), [the cost of the later fixes](cost-of-fixes-after-0.4.0.md) |
