# A flipped bit in the ledger was found only when it cost the quorum

**Found by** fault schedules of bit flips and replacements on three simulated nodes, after the injector's wait was removed (payload-without-margin.md): 3 of 41 schedules that ended failed, and I traced one in its logs.

**Symptom.** One node started with a flipped bit in a table, and served. A second was destroyed and replaced. The snapshot for it met the damage, so the first node discarded its store, and no majority remained.

**Cause.** The first scrub began a minute after the start, so an operator's next step could precede it.

**Fix.** It begins at once. Twenty schedules then passed.

**Limit.** It reads 1 MiB/s, so a large ledger is still unchecked for minutes, and damage to a running node for up to 6 hours. That is damage to two disks of three.

**Test.** `TestStartFindsFlippedBitInUnreadClientRecord`. `TestBitFlipIsRepaired` no longer waits that minute.
