# Limiting rounds, not uploads (K6)

**Problem.** With a zone down, a paced fleet had a p99 of 41 s: the limit fell after its phones were invited, and refused their uploads.
Beyond the capacity, the goodput of 10 s varied from 18 to 565. [A lost zone](zone-loss.md) has the set-up.

**Result.** The limit refuses almost no upload of an admitted round, and that p99 is 6 to 7 s. The mean goodput holds under overload, but is not steady.

**Invariant.** Work is refused where it begins, and an upload only if the disks are about to lack room for it.

| Change | Why |
|---|---|
| Rounds may fill 92% of the disks' room, and uploads 97% | With one budget, every fall of the rate refused the uploads in flight |
| A node charges a round at its check-in, and the ledger's count only steers that rate | That count is seconds late, so all waiting clients passed whenever it allowed one |
| Invited rounds are charged too | A fleet that ignored deferrals got both rates, over twice the limit after each publication |
| The expected duration is a mean of three epochs, and an overdue epoch counts for the open one too | Phones and epochs share the links, so the duration is a steep function of the rate, and the better of the last two oscillated |
| The voters report their rates, and each uses at most the majority's | A restarted node admitted 113 a second, and the others 10 |

## The model

`overload_test.go` has the target's proportions. It sustains 900 uploads a second. These are means of 12 seeds and 600 s, with 1,500 offered.
The model changed while it was used, so compare only the rows of one block.

| Limiter | Uploads/s | Minutes under 810, of 120 | 5th percentile of 10 s | Refused uploads/s |
|---|---|---|---|---|
| Before | 800 | 73 | 536 | 77 |
| Two budgets, and the charge at the check-in | 849 | 29 | 395 | 0 |
| With a mean of four epochs | 874 | 16 | 530 | 0 |
| With a margin: it rises over 2 epochs, and falls over 12 | 910 | 3 | 745 | 0 |
| *With invitations, and links that the phones can fill to 97%:* the last row, with the rule for overdue epochs | 865 | 28 | 413 | 0.1 |
| Invited rounds are charged | 897 | 10 | 494 | 0 |
| *The committed model:* **the final limiter, without the margin** | 892 | 9 | 549 | 0 |

A paced fleet that loses a zone had 255 refused uploads a second before, and 0.8 now.

## Twelve local nodes

Each row is one run of `scripts/measure_zone_loss.py`, and all were verified. The host took up to a third of the processors, and other commits lie between the rows. So no small difference counts.

| `--paced` | All up: uploads/s | p99, s | A zone down, two nodes starved | p99, s | The next minute's p99, s |
|---|---|---|---|---|---|
| Before, `fa3269b0` | 336 | 8.8 | 126 | 41 | 10.6 |
| Two budgets, the margin, and late uploads | 352 | 6.2 | 96 | 5.7 | 3.7 |
| With the rule for overdue epochs | 345 | 5.2 | 105 | 6.3 | 4.8 |
| Without late uploads, and with a congested load of 288 (`819f2af0`) | 275 | **21** | 119 | 6.9 | 6.6 |
| With 192 again (`0a57dc5b`) | 283 | 12.5 | 119 | 8.1 | 5.3 |

| 600 offered, all up | Uploads/s | Of 10 s | Of 10 s, after the first 140 s |
|---|---|---|---|
| Two budgets, the margin, and late uploads | 291 | 8 to 505 | 97 to 494 |
| With the rule for overdue epochs | 292 | 16 to 478 | 121 to 464 |
| Invited rounds are charged | 295 | 9 to 456 | 185 to 439 |

The final limiter did not run with 600 offered, and the best sustained local rate was not measured.
With 167 offered and the fault, `ec18e71e` had 160 a second at a p99 of 8.7 s, as before, but it used all of the disks' room. The p99 was 8.1 s in the next minute, and 2.4 s after it.

## What was removed again

- **The margin.** With the planned share of 80%, it held a real fault at 150 a second while 45% of the room was free. The model had hidden that, since held updates take most of its room.
- **Late uploads as congestion.** An upload counted once it took 0.5 s longer than the fastest, and 16 of those were a congested node. That kept the local links short of saturation.
  But the independent tester `links` (a model) showed that a constant latency looks the same: with fsyncs or round trips of 400 ms, a healthy cluster deferred up to half of its rounds.
  `TestSlowUploadsAloneLimitNoRound` covers that.
- **A congested load of 288 instead of 192.** On twelve machines a paced fleet got 420 to 470 a second at a p99 of 1 to 2.5 s, and an unpaced one 620 to 720.
  In `congestion_test.go` the higher threshold raised the rate from 456 to 501, but on real nodes it showed no gain, and gave the p99 of 21 s above.
- A rate between the accepted one and the limit by space was no better in the model than a longer mean.
- An unlimited share for a node while the cluster is below its rate let all waiting clients pass after each dip.

## What it cost

The clients of `limiter_test.go` now obey the limit of the rounds too, which is a changed workload. An independent reviewer (a model) ran the former one, in which only uploads are limited.
The backlog still fits, but three tests fail: 167 to 822 a second instead of 400, an epoch of 30.09 s against 30, and seconds without any upload with epochs of 67.5 s against 60.
That regression was [fixed later](bugs/uploads-are-admitted-in-bursts.md), by removing the second budget.

The majority's rate also limited uploads at first. `TestSmallDisksServeSteadilyWithNodesDown` then failed once, with 12 acknowledgments in the 5 s after a restart, where it requires 15.
That window had a mean of 39 in 48 runs, against 42 at `fa3269b0`, and 51 in 72 runs without that rate. So it now limits only rounds. The lowest window of those 72 runs had 16, against 21 at `fa3269b0`. [That had another cause](bugs/one-low-report-lowers-the-rate.md).

## What stands in the way

1. **Saturated links starve the sealed epoch.** With 600 offered, none was published in the first 50 to 80 s, and it ran only once the disks had stopped the phones. The limiter learns the capacity only from such epochs, and takes the first for a fault.
2. **The load of the requests in progress has fixed limits.** They are a wait of 0.5 s at the target's size, but of over 3 s with a quarter of the body and a tenth of the link, where uploads then time out.
   A signal that fits both must tell a queue from a latency, for example by whether a lower rate shortens it.
3. In the fault, most of the refusals that remain for a paced fleet are those of a starved node that lags. Each costs a `Retry-After` of 1 to 3 s.
4. No run here shows that the disks keep 2 GB free. Before, the fullest kept 1.5 GB with a share of 95%, and 92% would add 0.5.
