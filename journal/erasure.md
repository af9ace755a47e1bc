# Erasing a client

## Problem

A node deleted a stored signature if the client's ledger record had no receipt. A new upload gave it one again, and the old signature stayed.
A search for other copies found four more:

- The leader's reviewer was told by a peer call after two flushes. If the erasing node failed first, it never was.
- On a full disk, the samples file could not be replaced, and the old one stayed.
- The client's key stayed in the groups' state, and so in later backups.
- A spare that had won only this client had its signature as the centroid, bit for bit. A scan of a later backup found it.

## Options

| Option | Outcome |
|---|---|
| Call every node from the erasing request | Not built. It misses a node that is down, which is the case that matters |
| Keep only a signature whose update is the client's latest | Not built. Most updates of a busy epoch are not sampled, so the stored sample would lose its frequent clients |
| Store the epoch of the erasure in the client's record, and the epoch of the update with each signature | Chosen. Only erased clients pay for the field |
| Store each spare's sole client, to reset it on erasure | Rejected. It would put a key beside that signature in every backup. The reviewer already knows a spare's clients |

The ledger also lists each erasure until the epoch that was open at the time is published, since that epoch can hold the client's last update.
That epoch's own steps remove the client from the groups and the reviewer, so no request has to survive.

A group's centroid is not recomputed. With one client it too is that client's signature, without a key, until the group gains clients or retires and its checkpoint expires.
