# A model could be visible but not durable, and a withdrawn one could return

**Found by** the property test of the device rule, and then by a review of every store for the same kind.

**Symptom.** A device deployed a model, lost it with the power, and compared the next offer with an older one. On a full disk, a withdrawn model was back after a restart.

| Cause | Libraries | Fix |
|---|---|---|
| A save ended between its rename and the directory's sync | `select_model` in Go and Java; Java's deletion | Every load syncs the directory, after it has read |
| SQLite commits by truncating its journal, and syncs that afterwards | Python | The first read of a process, and after a failed write, syncs the journal and the directory |
| The parent of a new directory was not synced, or its process ended before that | Go, Python, the publisher; Java only after a crash | Each start syncs the parent |
| A deletion in SQLite needs space for the journal | Python | An empty file stands for the deletion until a write succeeds |
| The withdrawal followed the download of the offer, or the write of the manifest | Java's round; `select_model` everywhere | The model's file is deleted first |
| Only a check-in applied a withdrawal, and a deferral for capacity sends none | All | The reply to the ask applies it too |

A write of no effect would have synced SQLite's journal, but fails on a full disk, where a round returns the stored model without saving. The outbox's reserve exists only while an update is pending.

**Remaining.** A failed sync is ignored, since a failing disk must still be readable. A disk that refuses even deletions and empty files keeps a withdrawn model until the next reply repeats the withdrawal.

**Tests.** The conformance scenarios `durable_deployment` and `durable_selection` read each library's syncs with strace; no test cuts the power. `full_disk_withdrawal` and `full_disk_selection` limit files to 0 bytes, and `deferred_withdrawal` has the last row.
Without the fixes 18 of their 20 cases fail. The other two are Go's and C's `full_disk_withdrawal`, which were right.
