# Open connections could exhaust the documented memory

**Found by** the developers, in the fix of [unread replies](unread-replies-of-http-library.md).

**Symptom.** 9,500 TLS connections without a token took a node to 1.45 GB. The default 20,000 extrapolate to 3 GB, which the sizing formula omitted.
With its example's 6.2 GB, that exceeds the documented 8 GiB.

**Cause.** An idle HTTP/2 connection holds about 55 KB, and the garbage collector let the heap double whatever memory the node had.

**Fix.** A node sets Go's soft memory limit to 80% of its cgroup's or machine's memory. The formula now has a term for connections.
Peak resident memory in MB with 9,500 connections, from one run each. `GOMEMLIMIT=850MiB` replaced a cgroup's limit:

| Input | Before | Failed attempt | With a soft limit of 891 MB |
|---|---|---|---|
| None | 562 | | |
| A frame of 64 KiB, and unfinished headers | 1,448 | 1,101 | 878 |
| 9,000 PINGs | 1,417 | 1,413 | 889 |

**Failed attempt.** Keeping only the newest 2,048 anonymous connections with over 8 KiB of input saved little, since most of the excess is garbage.

**Rejected.** A lower limit on all anonymous connections would close the handshakes of slow phones under overload, and authenticated connections take the same memory.

**Cost.** More collections near the limit. The connections still take that memory on a node that has it.

**Test.** `TestSoftMemoryLimitIsBelowAvailableMemory`.

**Still open.** The new term weakens the formula of 0.3.0, and the soft limit frees only garbage. After one upload, an idle HTTP/2 connection holds 91 KB of live heap, without TLS and stacks,
since net/http keeps the buffer of its longest frame. The default 20,000 hold 1.8 GB, against the formula's 1.2 GB for the whole process.
`TestIdleConnectionsFitInConstantTermOfMemoryFormula` is an expected failure. It extrapolates from 200 connections in simulated time, and varied by 0.3% in 10 runs.
