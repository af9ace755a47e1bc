# SIGTERM during a slow start left the HTTP port open

**Found by** an independent tester (a model). It was a regression of [the port's deadline](port-waits-for-start.md).

**Symptom.** With syncs of 2.5 s, the port replied with 503 until the exit, 40 to 48 s after SIGTERM.

**Cause.** `runNode` ignored its context while `node.Start` ran.

**Fix.** The end of the context closes the port during the start too. The exit still waits for `node.Start`, which cannot be cancelled.
A first version treated the nil result of the stopped server as a failure in some runs, so only an error is reported now.

**Test.** `TestStopDuringSlowStartClosesPort` fails without the fix.

**Cost.** None.
