# A partial sum exceeded the frame limit

**Found by** independent testers (models).

**How it showed.** With 8,388,608 parameters and `min_release_clients = 32`, 16 uploads stalled the task for good.

**Cause.** One group's partial sum can take 290 MiB, and a reply had to fit in one frame of 256 MiB.

**Fix.** The transport splits the reply of a method with `HasLargeReply` into frames of 32 MiB. All three steps whose replies grow with the model or the load set it.
The caller asks for it with a bit of the call ID, so release 0.3.0 never receives the new frame kind.
A step's timeout no longer stops doubling at 2 minutes, which would have failed a longer step in every attempt.

**Test.** `TestLargeReplyExceedsTheFrameLimit` gets the former error without the flag, and the whole reply with it.
`oversized_partial_sum_stalls_epoch.py` was also run with 0.3.0 until the stall and with the fix after its restart: all 16 updates were applied.

**Cost.** One more copy in memory of a reply above 32 MiB. Its time was not measured.
