# A download that was cut after its last byte repeated a 416

**Found by** an independent tester (a model), behind a proxy that sends chunked replies.

**Cause.** Python and Go cleared the range only after a 2xx reply. Java avoided the case by never resuming a chunked reply.

**Fix.** A 416 ends the body in all three. If it then does not decode, the download starts again. Java resumes chunked replies too.

**Test.** The conformance scenario `cut_at_end_of_body`.
