# Promises whose wording had become weaker

Independent reviewers (models) found the first 13 rows, and a developer (a model) the others, in the difference of the manual from 0.3.0.

**Kept** means that the system keeps the promise. **Open** means that the promise stands, and that its exception links to a known issue with an expected failure.
**Replaced** means that the former sentence was a wrong description, or the bug itself. "Run" is one run on real processes; the other verdicts rest on the code, the tests and the linked entries.

| ID | The weaker statement | Verdict | Evidence |
|---|---|---|---|
| S08 | A backup can hold one client's update | Open | [So could one of 0.3.0](bugs/backup-holds-single-update.md) (run) |
| F01 | A torn log of 0.3.0 can look like a bad checksum | Open | [It delays a bare majority of the nodes](bugs/bad-checksum-at-end-of-log.md) |
| F18 | Memory has a term for connections | Open | [connections-exceed-memory-formula.md](bugs/connections-exceed-memory-formula.md) |
| F18 | Disk space has terms for row sums, sketches and pins | Replaced | [0.3.0 reserved the row sums too](bugs/sizing-omits-row-sums.md). The others are costs of [two](bugs/parallel-deltas-dominate-release.md) [fixes](bugs/bad-substitutes.md). The example's totals are unchanged, and omit all three |
| F22, D10 | With a voter down, a discard can drop intact updates or leave a stall | Open | [discard-replaces-any-lost-vector.md](bugs/discard-replaces-any-lost-vector.md), [lost-blob-blocks-voter-removal.md](bugs/lost-blob-blocks-voter-removal.md) |
| F22 | A stall during an upgrade stops no upload | Replaced | [The refusals were the bug](bugs/rolling-upgrade-stalls-publication.md) |
| O06 | A private task's backup is refused during an upgrade, and restored with more noise | Replaced | [0.3.0 lost those updates](bugs/private-restore-drops-updates.md), against this promise |
| O06 | A restore can revive a block | Open | [restore-revives-block-without-time.md](bugs/restore-revives-block-without-time.md) |
| O11, O12 | They named only 0.3.0, and the way back followed an unrelated sentence | Kept | From 0.2.0 and from 0.3.0, two of three nodes were upgraded and went back, and then all were upgraded. All 517 and 632 uploads were applied, none failed, and the former binary then refused format 4 (run) |
| O21 | A key may change its type through null | Kept | Null removes the type, as deleting the key does. Seven values gave the same replies as under 0.3.0, whose OpenAPI file said so (run) |
| O23 | A rollback beyond `max_groups` is refused | Replaced | 0.3.0 ended with 96 groups at a limit of 95 (run), against L08 |
| O23 | Some rollbacks restore less | Open | [One of two models](bugs/rollback-drops-one-of-two-merged-models.md), [the coverage](bugs/rollback-moves-coverage.md) |
| L05 | Among sparse features a dialect needs more than `group_cost` | Open | [sparse-features-fragment-community.md](bugs/sparse-features-fragment-community.md) |
| L17 | Parallel deltas can exceed the share | Open | [lost-sketch-exceeds-share.md](bugs/lost-sketch-exceeds-share.md), [legacy-buffer-exceeds-share.md](bugs/legacy-buffer-exceeds-share.md) |
| L20 | Many ties are left out of the quorum | Open | [Counting them stopped all releases](bugs/trial-quorums.md) |
| A02 | Some HTTP/2 refusals are no problem documents | Open | [protocol-refusals-without-problem.md](bugs/protocol-refusals-without-problem.md). The wording and its link were already so |
| B14 | A pinned substitute can be older than one that the client had | Open | [group-change-serves-older-substitute.md](bugs/group-change-serves-older-substitute.md) |
| F08, F09 | A lost log file or an old image can go undetected | Open | [missing-log-file-without-marker.md](bugs/missing-log-file-without-marker.md), [bad-checksum-at-end-of-log.md](bugs/bad-checksum-at-end-of-log.md) |
| L27 | A paused group's client can move to another model | Open | [paused-fold-loses-trained-model.md](bugs/paused-fold-loses-trained-model.md) |
| A16 | A URL needs a node that has not restarted | Open | [restart-of-all-nodes-forgets-urls.md](bugs/restart-of-all-nodes-forgets-urls.md) |
| A21 | A stalled body keeps its memory for 3 s | Open | [stalled-uploads-of-one-client.md](bugs/stalled-uploads-of-one-client.md) |
| C04, C17 | Java fails over late after two resets, and downloads its cache once more | Open | [java-stall-after-reset.md](bugs/java-stall-after-reset.md), [upgraded-java-device-cannot-use-cache-offline.md](bugs/upgraded-java-device-cannot-use-cache-offline.md) |
| C19, C21 | A Flower client's own state changes | Open | [flower-own-state.md](bugs/flower-own-state.md), [fine-tuning-reverted-personal-layers.md](bugs/fine-tuning-reverted-personal-layers.md) |
| S15 | A history of 0.3.0 keeps an erased client's loss | Open | [erased-signature-remains.md](bugs/erased-signature-remains.md) |
| S22 | A sum can be released by a restore too | Replaced | [Dropping it lost updates](bugs/private-restore-drops-updates.md). All releases share one budget, so S17 holds |
| O26, S05 | A file without a usable key is not always invalid | Replaced | [It kept a removed key valid](bugs/invalid-entry-keeps-deleted-credential.md) |
| A20 | Headers are limited to about 1,000 lines before authentication | Replaced | [More lines exhausted the memory](bugs/unread-replies-of-http-library.md) |
| L12 | A very large signature pushes no rival | Replaced | [The push displaced groups](bugs/large-signature-retires-groups.md) |
| C20 | An Adam subclass with its own `step` is not prepared | Replaced | [Its state can be another](bugs/prepared-adam-variants.md) |
| L04 | Without reports the loss rose by 1.25 | Replaced | The README had no figure for that case, and [0.3.0 has 1.22](cost-of-fixes-0.3.1.md) |
