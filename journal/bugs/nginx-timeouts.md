# nginx's timeouts did not match a node's

**Found by** the independent testers `links` and `buckets` (models).

**How it showed.** A node may take 30 s for an upload, but nginx answered with a 504 after 15 s, which cancels the upload. The longer timeout for slow disks caused that.
A client's task list and metrics had the operators' timeout of 10 minutes, so a paused node held them for over 40 s. 0.4.0 has that too.

**Fix.** Uploads get 35 s, and the two routes 15 s. Reports keep 15 s, since they wait for only half as many fsyncs as an upload.

**Cost.** A paused node delays an upload on an established connection by 35 s instead of 15.

**Test.** `TestNginxTimesOutSilentNodeBeforeClientDoes` has the three cases, and failed before. It now takes 35 s.
