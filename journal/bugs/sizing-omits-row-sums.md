# The sizing formula omitted the row sums

**Found by** an independent tester (a model).

**Symptom.** Five empty disks of the documented 63.7 GB accepted no upload, with one vector of 8,388,608 parameters and `min_release_clients` = 32.

**Cause.** Each of the 96 groups can write 270 MB of row sums in an epoch, and the reserve covers that. The formula did not.

**Fix.** The formula has the term. The reserve is right: an epoch with 64 clients for each group writes that much, and a smaller one could leave acknowledged updates without space to publish them.

**Test.** None in CI, since only the manual changed. The finder's script holds the former formula; a copy with the new one is accepted at its first upload.
