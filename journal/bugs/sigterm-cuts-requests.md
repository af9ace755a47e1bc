# SIGTERM cut running requests after 2 s

**Found by** an independent tester (a model).

**Cause.** The drain waited only for check-ins and uploads whose body had arrived.

**Fix.** The node first waits for every request in progress, until 2 s before the end of `http.drain_timeout`, and then hands over.

**Cost.** A node with a slow transfer takes up to 20 s to stop. The handover then has 2 s; if it fails, the others take over as after a crash.

**Test.** `TestSIGTERMFinishesUploadInProgress`, which fails without the fix.
