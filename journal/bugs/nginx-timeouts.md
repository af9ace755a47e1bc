# nginx's timeouts do not match a node's

## Two client routes had the operators' timeout (fixed)

**Found by** the independent tester `buckets` (a model). 0.4.0 has it too.

A client's task list and metrics had a timeout of 10 minutes, so a paused node held them for over 40 s. They now have 15 s.
`TestNginxTimesOutSilentNodeBeforeClientDoes` has both routes, and failed before.

## A slow upload is cancelled (open)

**Found by** the independent tester `links` (a model), by reading. A node may take 30 s for an upload, but nginx answers with a 504 after 15 s, which cancels it.
That takes fsyncs of at least 2 s, or a body of over 60 MiB on a slow link. In 0.4.0 the node itself gave up after 5 s.

**Failed attempt.** I gave uploads 35 s, and the test passed. But nginx cannot tell a slow node from a paused one, so that broke the promise that a paused node delays a request by at most 15 s.
A pause is by far the more common case, so I reverted it. A timeout by `Content-Length` would miss slow disks and resumed uploads.

**Test.** `TestNginxWaitsForSlowUpload` is an expected failure.
