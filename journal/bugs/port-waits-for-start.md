# A very slow disk kept the HTTP port closed for over 20 s

**Found by** an independent tester (a model).

**Symptom.** With one task and syncs of 1.5 s, the port opened after 21 to 28 s.

**Cause.** The HTTP server was created only after `node.Start`, which takes about 17 serial syncs.

**Fix.** The server is created first, and the port opens after 18 s at the latest. Until the node exists, `/healthz` succeeds, and `/readyz` and every API route get a 503 with `Retry-After`.

**Cost.** One atomic load for each request and reply. `/v1/status` and `/metrics` are among the refused routes.

**Tests.** `TestStartOnVerySlowDiskPrecedesPortDeadline` measured `node.Start` as a substitute for the port. It now runs the daemon, and makes requests at 20 s of a start of 60 s.
`TestFailureOfSlowStartClosesPort` covers the error path.
With syncs of 1.5 s, the finder's script now measures 18.1 s in both restarts.
