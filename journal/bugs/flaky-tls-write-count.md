# A flaky count of TLS writes

**Found by** a run of `.ci/run` on a busy machine, under the race detector:
`TestRequestOverTLSTakesOneWrite` reported "a body of 70000 bytes took 2 writes".

**Cause.** After a reply, `net/http` waits 50 ms (`maxWriteWaitBeforeConnReuse`) for the goroutine that wrote the request.
If that goroutine is not scheduled in time, it closes the connection, and the test counted the TLS alert of that close.
The request itself took one write. A sleep of 80 ms after `EndMessage` gave the same message in 100 of 100 runs.
A sleep inside the write did not reproduce it.

**Fix.** The test runs on a `net.Pipe` in simulated time, where that timer cannot fire while the goroutine is runnable.
It keeps its sizes and still requires exactly one write, now counted after every goroutine is idle.
It no longer dials, so `TestTransportDialsCoalescingConnections` checks the dialer.

**Checks.** With the same sleep it passes 100 of 100 runs under the race detector, and 200 of 200 without it.
Without `withCoalescing` it fails, with 2, 2 and 6 writes.
