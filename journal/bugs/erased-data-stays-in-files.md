# An erased client's data stayed in blob files and spools (R5.3)

**Found by** the independent tester `access` (a model), with three scripts.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `erased_signature_stays_in_blob_files.py` | A quarter of a blob segment could stay garbage without a time limit | No garbage stays longer than 30 s | `TestErasedSignatureLeavesTheBlobFilesWithinAMinute` |
| `blocked_erased_client_is_spooled.py` | The block was checked after the body, and an interrupted body was kept for an hour | `AdmitUpload` refuses a blocked client's new update, after a linearizable read. A resend still gets its receipt | `TestBlockedClientIsRefusedBeforeItsBodyIsRead` |
| `partial_upload_outlasts_its_receipt.py` | Only a resumption deleted another node's part | The sweep deletes each interrupted body whose sequence number is at most the client's last | `TestReceiptFromAnotherNodeEndsPartialUpload` |

**Rejected.** Reclaiming the garbage only after an epoch with an erasure. A node that is down or restarts would have to remember that, and an age limit needs no state.

**Cost.** Each upload reads its client's record once more. A segment of at most 1 MiB with little garbage is now rewritten, at most every 30 s; records from 32 KiB are erased in place.

**Open.** A client's reported losses and metrics stay in the Raft log and the ledger's tables until those are compacted, which only their size triggers.
