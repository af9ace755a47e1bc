# Resumable uploads, and slow bodies on disk

## Problem

A phone that lost its link sent its whole update again: with resets, 113 of 296 slow uploads of 5.6 MB finished. A slow sender also held the memory of its whole body.
Four rules (a preallocated share, growing buffers, an eviction age, a protected duration) rationed that memory, and 16 stalled clients still got others refused.

## Protocol

| Option | Result |
|---|---|
| The IETF draft as written: 104 with `Location`, `HEAD`, `PATCH` | Rejected by reading. The libraries' HTTP stacks hide the 104, the JDK refuses `PATCH`, and the client would store the `Location` in the middle of an upload |
| Create the upload first | A round trip for every upload that never fails |
| A home node for each client, by hash | Every slow body crosses the cluster, also if it never fails, and a second node must stay up |
| A `PUT` with an offset | An empty `PUT` at a node of 0.3 is `malformed_body`, and the client would drop its update. A `POST` gets 405 there |
| **The digest in the URL; a `POST` with an offset; the node asks its peers** | Chosen. The client stores nothing new. The empty `POST` is the offset query, and also completes a body that got a 503 |

Only an assembled body is hashed, so an uninterrupted upload costs the node no SHA-256. A node accepts any offset up to the bytes held, where the draft requires equality:
a phone that loses its link sends no reset, so its first request can still be growing the body. Each resumption moves the prefix, also within one node, which keeps one code path.

**A lost receipt** first made every library send the body again, because the ledger had only its XXH3 digest, which no client computes.
The client's record now also has four bytes of the SHA-256 that its URL declared, and a query that matches them gets the receipt. No library changed, and no node hashes a first attempt.
Comparing only the sequence number of the latest receipt needs no state, but acknowledges another device's body when two share an ID.

## Spool

A body is in memory for 2 s if there is room, and else in a file. [An earlier entry](admission.md) rejected shrinking a buffer, because a blocked read holds it.
The handler now reads into 16 KiB of its own and copies from there, so a timer can move the body while the read blocks.
The files are a cache with one rule, least recently written first. They take at most half of the space above the reserve, so the reserve needs no term for them.

## Results

`go test ./deploy -run UploadsResume -v -upload-count 2000 -upload-rate 32000 -other-rate 50`: three nodes, the phones and nginx on 10 cores of a shared, saturated machine.
Each upload has 0.8 MB, is reset at 50% and at 90%, and changes its node. The other clients upload 0.8 MB at full speed.

| Run, once each | Receipts | Bytes sent ÷ body bytes | Others' p50, p99 | Others' failures |
|---|---|---|---|---|
| Direct, with a write for each read | 2,000 | 1.000 | 16, 363 ms | 0 |
| Direct | 2,000 | 1.000 | 36, 107 ms | 0 |
| Behind nginx, to two of the nodes | 2,000 | 1.000 | 36, 91 ms | 0 |
| 2 uploads of 33,554,432 F32 values at 20 MB/s, direct and behind nginx | 2, 2 | 1.000 | | 0 |

The first row ran on an earlier commit, so other changes share its difference. The bytes exclude headers and TLS, and loopback loses none in flight.
The others' latency without the phones was not measured at this rate.

## What failed

- The first version wrote each read to the file, and opens the file for each write so that no descriptor is held. A slow link delivers 1.6 KB at a time,
  so 2,000 phones made up to 40,000 opens a second. Only full buffers are written now; a silent link loses up to 16 KiB for that.
- The first run behind nginx failed: the test gave it one worker, which was saturated and stopped accepting. Debian's default is one for each core; the test now has four.
