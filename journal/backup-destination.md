# Backups in a directory or a bucket

**Problem.** A backup was one file for one task, taken with the admin token. At the target it has tens of gigabytes, most of which do not change in a day.

## Library

| Option | A program with four calls | Build, CPU time with the standard library | Note |
|---|---|---|---|
| `minio-go` v7.4.1 | 11.2 MB | 53 s | 18 indirect modules |
| `aws-sdk-go-v2/service/s3` 1.116.1, chosen | 11.7 MB | 80 s | 10 indirect modules, all of one maker. Without its `config` module it has no default host and no credential chain |

Only `cmd/acfl` imports it, so the tests of the nodes do not compile it.

## Pruning beside other runs

| Option | Why not |
|---|---|
| Objects named by digest, and a lock with a timeout | A paused holder outlasts any timeout |
| Objects named by digest, and markers | A delayed deletion removes an object that a later run has written again |
| Conditional writes | Not every S3-compatible server has them |
| A later complete run aborts earlier incomplete ones | With three overlapping runs, fewer than `--keep` remain |
| Names that contain the writer, a marker with the reusable objects, and one cut-off for all runs | Chosen. An unpinned object stays unpinned, so no deletion needs a lock |

A run reuses only the last complete backup and later interrupted runs. If it pinned every kept backup, one crash would double the time for which erased data stays.

The random test found two of three planted bugs. It missed the omitted second listing of the runs, which needs one exact order and has its own test.

## Verification

A checksum of the stream shows nothing about the destination. So every object is read back. Reusable chunks are read *before* the request, so the cluster sends a damaged one again,
and writing it under its former name repairs the earlier backups too. That costs one read of the backup in each run.

## Measured

Four nodes and MinIO on 8 shared cores, 88 to 96 groups of 6.4 million parameters, one run each. Memory is the command's peak.

| Run | Written | Time | CPU | Memory |
|---|---|---|---|---|
| One file | 2,508 MB | 42 s | 9 s | 43 MB |
| First to S3 | 2,508 MB | 38 s | 20 s | 108 MB |
| Again, idle | 0.26 MB | 3.5 s | 6 s | 168 MB |
| Under load | 1,012 of 2,733 MB | 28 s | 15 s | 140 MB |
| Restore from S3 | | 10 s | 13 s | 144 MB |

The first two are bound by the nodes' pacing of 16 MiB/s from each voter.

**Wrong guess.** Giving the backup routes their own roles silently removed them from the audit log, which compared the list of roles. An existing test caught it.
