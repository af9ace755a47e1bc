# `restore -` ignored SIGINT, and timed out before its first byte

**Found by** an independent tester (a model), as a lead.

**Symptom.** On processes, `restore -` with a silent producer still ran 2 s after SIGINT, and failed with `body_timeout` if its first byte took 33 s. `backup -` with a blocked consumer ignored the signal too.

**Cause.** A blocked read or write of a file does not see the context, and the request started before there was a byte to send.

**Fix.** The streams pass through a pipe that the context closes, and the request starts at the first byte. A stall after that still times out, which bounds the time for which a restore holds its task.

**Test.** `TestInputIsOpenedAtItsFirstByteAndCanBeInterrupted` and `TestBlockedOutputCanBeInterrupted`.

**Cost.** One more copy of the stream in memory.
