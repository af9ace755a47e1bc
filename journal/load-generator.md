# Load generator

**Problem.** `acfl bench` has to offer thousands of 200 KB check-ins a second from small machines, stay open loop through faults and overload, and verify the answers.
Figures are single runs on loopback, on a heavily shared 32-core machine.

**Through the public client.** A private fast path was expected to be necessary, and was not. With TLS, tokens and F32, the generator used 1.2 ms of CPU a check-in
at 1,000 a second, so about 3,000 a second would saturate 4 cores. A third of that is writing the body, 8% signing tokens and 8% encoding.
Noise comes from windows into precomputed tables. Each check-in uses a new `Client`, whose version floor would otherwise hide a stale reply.

**Overload.** The first version retried refused check-ins for 10 s. At 8,000 arrivals a second against a capacity of 1,300, the waiting ones filled all 4,096 slots,
83% of the arrivals were dropped in the generator, and the cluster saw only about 900 refusals a second: it was shielded from the overload under test.
Now a failed download is abandoned once half of the slots are in use. At 4,000 arrivals a second against 2,100 acknowledged, 36% were still dropped, since slow replies also hold slots:
an overload test needs more shards or a higher `--max-in-flight` until `dropped_count` is small. Uploads are always retried, since verification needs their outcome.
Percentiles of the acknowledged check-ins flatter an overloaded cluster, so the report adds `on_time_share`, over all arrivals.

**Unique receipts across machines.** A bitset of indexes would put megabytes into each report. The receipts must instead be exactly the indexes that the cluster's counter passed,
which a sum of hashes shows in 8 bytes. That also detects a missing receipt.

**20 million clients.** Uploading once from each client with a 16-parameter model reached 7,555 a second on 3 nodes, or 44 minutes, and left a cluster whose one task was the tiny model.
That mode (`--populate`) was removed. Adding the client records to a backup takes 27 s (1.1 GB), and restoring it 32 s, with the full model.
The restored cluster held 1,500 I8 check-ins a second, verified, with 0.9 GB of memory and 1.4 GB of disk a node.

**Signatures that form groups.** With 30 hidden groups 30 standard deviations apart, the cluster had 30 or 31 groups within 25 s. With 200, it had 38 after 95 s.
At 100 deviations it had 81 after 75 s, and at 300 it had 87, so beyond 100 the reviewer's pace is the limit, not the geometry. 100 was chosen.
