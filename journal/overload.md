# Overload: handshakes last

## Problem

With a new TLS connection for each check-in, a node shed only requests, after it had paid for their handshakes. Those took half of its CPU, and consensus waited in the same run queues.

## Method

Three nodes share 2 cores, with 50,000 parameters. The generator of 0.3.1 has 8 other cores, and at most 9,000 check-ins in flight, so at ten times it drops part of the load itself.
Each rate lasts 20 s, and goodput is the mean of the last 15. The machine was shared and saturated: the same build's capacity varied by about 20% between runs, so only large differences count.
Capacity is the goodput at an offered rate that just saturates the cores. Other changes raised it from 800 to 1,200 a second meanwhile.

| Design | Capacity | 4 times | 10 times | Elections |
|---|---|---|---|---|
| Shed requests only | 793 | 246 | | 1 |
| Wait in `GetConfigForClient`, while over 1 goroutine for each processor is runnable | 908 | 679 | | 0 |
| The same, over 4 | 1,017 | 762 | 683 | 0 |
| The same, over 12 | 994 | 842 | 665 | 0 |
| **Wait before `net/http`, over 12** | 1,036 | 1,219 | 796 | 0 |
| The same, with a profile running | 1,186; 1,206 | 995 | 981 | 0 |
| The same, over 32 | 956 | 865 | 1,038 | 0 |
| Open connections; only `Retry-After` is new | 1,569 | 1,523 | | 0 |

## Decision

- **The signal is the runtime's count of runnable goroutines.** It measures what delays consensus, and includes the handshakes themselves. The count of requests in progress belongs to a task,
  so one stalled task would close the port for all. That count still sheds requests, which covers slow disks and peers, and knows which client reported last.
- **12 for each processor.** With 4 the p99 at capacity was 9.4 s, against 0.5 s with 12, since the newest connection goes first. With 32 the request limit refused thousands after their handshakes, and the p50 was 4 s.
- **A waiting connection has no goroutine and no TLS state.** Shedding then takes 11% of the CPU at four times, two thirds of it in `accept`, `read` and `close`. That is the gap to 100%.
- **Not the kernel's backlog.** Dropping SYNs is nearly free, but cannot tell an operator from a phone. With classes by server name and ALPN, `acfl cluster status` took 0.5 to 2.8 s at four and ten times.
  It sometimes exits with 1 on a saturated cluster, because a member's check of its payloads times out. A tool whose ClientHello equals the phones' waits like a phone.
- **Shedding before the handshake is blind**, so each community keeps its share: the smallest of ten had 3.6, 3.7 and 3.3% of the updates at one, four and ten times.
- **`Retry-After`** is drawn up to 3 s times the ratio of attempts to successes, and at most 30 s. Its gain was not measured alone, nor was that of omitting TCP keep-alive.

**Wrong guesses.** I expected a short run queue to cost nothing, as the processors stay busy. It lowered the goodput, probably because batches shrink and the arriving connections fill the queue themselves.
I also took a ClientHello's parsing for negligible; with the goroutine and the buffers of `net/http`, a shed connection cost about 0.16 ms.

**Limit.** In the first 3 s of a tenfold burst the goodput was 200 to 1,100 a second. The generator starts cold then, and the runs do not separate that from the nodes.

## The CPU time of the request path

Profiles of one or two nodes, one run each. The path is flat, and mostly the standard library's cryptography and system calls.

| Part | ms | Change |
|---|---|---|
| A download of 1.8 MB | 1.95 | 1.64 without the copy in `http.ServeContent`. AES-GCM and `write` are 90% of the rest |
| A handshake | 0.62 | None. Only dropping ML-KEM or the key exchange of a resumption would lower it, and both weaken security |
| A new token | 0.13 | None. Ed25519 is half of it |
| HTTP, TLS records and the bodies of a small check-in | 0.5 | None. No part exceeds 0.08 |
| A deferred check-in, on 12 nodes at 1,333 a second (`benchmarks/deferral`) | 1.46 | 0.71 without its ReadIndex, which `Acfl-Ask` permits. About half of the rest is waking an idle process |

## With a larger generator

Commit `edb9d378` ran three times on an AMD EPYC machine, with 2 cores for the nodes, 19 for the generator and 30,000 check-ins in flight, so the generator dropped none. There was no election.

| Offered a second | Goodput | Of that at 1,300, % |
|---|---|---|
| 900 | 350 / 901 / 921 | |
| 1,300 | 813 / 1,091 / 1,119 | |
| 4,400 | 664 / 736 / 762 | 82 / 67 / 68 |
| 11,000 | 773 / 770 / 704 | 95 / 71 / 63 |

**That misses 85%, and by more than the earlier runs.** The loss is about the same at four and ten times, from which I wrongly concluded that shed connections could not be the cause.

A deferred check-in cost 0.45, 0.55 and 0.53 ms at `d4fd5668`, against an aim of 0.3. In a profile the token was 24%, `net/http` and TLS 17%, the scheduler 23%, and the handler 11%.

## Retries of shed connections

Three nodes shared 1 core of a busy machine, with a limit of 20,000 open files, so each queue held 2,500 connections. One run each; at 450 offered a second the goodput was 324.

| Queue | Offered | Goodput | Shed for each unserved client | Accept, classify and close, % of the CPU |
|---|---|---|---|---|
| 2,500 | 1,800 | 263 | 4.6 | 23 |
| Never full | 1,800 | 325 | 1.7 | about 8 |
| 2,500 | 4,000 | 264 | 2.1 | |
| **The free sockets, up to 15,000; closed connections skipped** | 4,000 | 334 | 0.8 | |

With the final build, the goodput was 368, 361 and 384 at 550, 2,000 and 5,000 offered. The single generator had only 20,000 open files, which limits its waiting clients.

A full queue closes its oldest connection. That client retries after 0.1 s and displaces the next, so the backoff sets the rate of connections, and the kernel's backlog held 2,000 more, the oldest first.
Little else is wasted: 98% of the answered check-ins led to an upload, and 2% were refused after their handshake. After a burst, handshakes took 35% of the CPU instead of 16%, for clients that had left.
The queue now skips those, whose gain was not measured alone. Not accepting would bound the cost for any number of clients, but would shut out the CLI and the health probes too.

**85% is still missed on 2 cores.** Four clusters ran at once on an AMD EPYC machine of 32 cores, each with four generator shards, in three alternating runs. A fixed length of 14,000 stood in for the free sockets.

| Queue | 900 | 1,300 | 4,400 | 11,000 |
|---|---|---|---|---|
| 2,500 | 213 / 835 / 968 | 101 / 823 / 964 | 201 / 589 / 618 | 228 / 493 / 488 |
| 14,000 | 842 / 813 / 889 | 796 / 813 / 1,003 | 672 / 593 / 745 | 376 / 430 / 536 |

That is 84, 73 and 74% at 4,400, and 47, 53 and 53% at 11,000, where the longer queue gains nothing although it sheds 40% fewer connections. The remaining cause is unknown, and may be the measurement:
the runs nearly saturated the machine, the generators dropped 11 to 31% of the arrivals at 11,000, and one address has only 28,000 ports for each node. Generators on other machines would settle it.

**Refusals below the capacity.** The first run on the fresh machine reproduced them: all four independent clusters collapsed together, with 13,702 `overloaded` at 900 a second, against 0 to 233 in the five later runs.
No node raised an alarm or replied `unavailable`, so the outlier rule did not act. The machine was slow, presumably from first touching its memory, which is unconfirmed. Discard a fresh machine's first run.

## What a shed connection costs

Three nodes shared 1 core, with up to three generator shards on 7 busy cores. Three alternating runs of 26 s, under `perf record`. There was no election.

| Offered a second | Goodput | Of that at 500, % | Accept, classify and close, % of the CPU | Generator's schedule delay, p99 in s |
|---|---|---|---|---|
| 500 | 285 / 296 / 278 | | 2.2 / 2.0 / 2.2 | 0.1 / 0.0 / 0.2 |
| 1,600 | 228 / 287 / 211 | 80 / 97 / 76 | 7.4 / 6.6 / 6.6 | 0.9 / 0.02 / 1.2 |
| 4,000 | 208 / 291 / 203 | 73 / 98 / 73 | 12.0 / 9.6 / 8.2 | 1.4 / 3.1 / 5.1 |

**A connection costs 23 to 31 µs to shed, just under 1% of a check-in,** at every rate. So goodput falls in proportion to the rate of connections. That is a limit of the capacity:
only not accepting would bound the cost, and the CLI and the health probes would then wait with the phones. The cost is spread over `accept`, `epoll_ctl`, `read`, `close` and a goroutine, so no small change removes much of it.

**It explains 5 to 10 points of the loss, and not the rest.** No other part of the profile grew by more than 3 points. The one run whose generator kept its schedule lost only 3%,
and a late generator leaves handshakes and check-ins without their upload, so the rest may be the measurement. Nine runs on 2 cores gave nothing, since the nodes got between 0.6 and 2 of them.

## Generators on other machines

Three nodes shared 2 cores of a virtual machine, and 8 others generated the load, at `13274bfc`. Each figure is the goodput of 15 s on a new cluster. No generator dropped an arrival, and there was no further election.

| Offered a second | Goodput | Of that at 1,300, % |
|---|---|---|
| 1,300 | 654 / 827 / 800 | |
| 4,400 | 661 / 548 / 526 | 101 / 66 / 66 |
| 11,000 | 437 / 423 / 437 | 67 / 51 / 55 |

**So the loss is real, and the guess that it was the measurement was wrong.** Both cores were busy throughout. Its cause is still unknown, so no deterministic test shows it.
Two figures at 11,000 are scaled from the 6 and 7 generators that wrote a report. The runs are not verified, since their drain of 5 s left uploads without an answer.

## Shedding in the kernel was not built

The independent tester `limits` (a model) stopped accepting at 64 waiting connections, with a backlog of 64. In two unverified runs that kept about 90% of the goodput at 14 times the capacity, but 11 of 24 requests for `/metrics` timed out.
`scripts/measure-handshake-overload` has that set-up. In one further run of 0.4.0 the goodput was 416 at 600 offered and 355 at 8,400, where the generator dropped a part of the load.
Of the nodes' CPU time, closing then took 7.7%, reading the ClientHello 4.8% and accepting 3.6%. So a cheaper path in the process could gain about half of those 16 points (estimated).

The kernel sees only a SYN, so every way to drop there needs a mark that operators and probes have, and phones lack:

| Mark | Why not |
|---|---|
| A second port | It is the sound design. But it needs a setting, a free port on each existing node, and changes of the inventory, the chart's probes and the scrape targets. So it cannot be the default of a rolling upgrade |
| A private or a recently seen source address | An operator at a new address would wait with the phones, which weakens a promise. Behind a balancer that translates addresses it does nothing |
| A TCP option of the CLI | Probes and Prometheus cannot set it, and proxies remove it |

The next step would be that port: `acfl init` and the chart would set it for new clusters, and a node would stop accepting on the phones' port only if it has one.
`TestOverloadedNodeAcceptsFewConnectionsThatItDoesNotServe` is the expected failure.

## Waiting connections as file descriptors

The second port was not built. With default settings `/metrics` and the probes must answer on the phones' port, and existing scripts give each node only two ports.

A socket filter could drop the phones' ClientHello instead of their SYN, and so spare the operators. But the client repeats it about five times, and the node would pay for each packet.
On loopback the sender pays, so the measurement would show a gain that a real node lacks (estimated, not tried).

So the path in the process became cheaper. One goroutine accepts the backlog in batches, peeks at each ClientHello, and keeps only the descriptor (`accepted_socket.go`). A shed connection costs four system calls.
`scripts/measure-handshake-overload` ran on an AMD EPYC machine, with three nodes on one core and generators on eight or nine. The first four pairs alternated. The runs are not verified.

| | Offered | Before | After |
|---|---|---|---|
| Goodput | 600 | 350, 366, 407, 515 | 470, 364, 380, 366, 471, 339, 422 |
| Of that, % | 3,000 | 126, 78, 100, 64 | 82, 103, 101, 113, 75, 94, 99 |
| | 8,400 | 115, 67, 86, 78 | 67, 68, 101, 115, 54, 73, 92 |
| The queue's share of the profile, % | 3,000 | 16, 14, 13 | 8, 5, 9, 8, 9, 5 |
| | 8,400 | 20, 20, 21, 19 | 15, 18, 13, 12, 16, 17, 14 |

**The goodputs show no gain: the core's speed varied more than they do.** The profiles do not depend on that, and show about 7 points less at 3,000, and 5 at 8,400.
The epochs take about a quarter of the core at any rate, so these shares leave 90% and 80% of the goodput (computed). **85% is probably met at 5 times the capacity, and missed at 14.**
In the one profile that was split further, 60% of the rest was `close`, which on loopback also delivers the RST to the client.
The expected failure stays.
