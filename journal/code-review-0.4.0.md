# The code review of 0.4.0

An independent reviewer (a model), who wrote none of the code, asked what a newcomer would find hardest to change.

**Method.** All Go code was searched by tools: `deadcode`, a count of each symbol's uses, function lengths, the words in names, comments that name
a symbol which does not exist, and two detectors of duplicates (runs of 6 lines; functions that share half of their token sequences).
The reviewer read much of `serve/`, and parts of `cmd/acfl`, `epoch`, `consensus`, `storage`, the tools and the scripts.
`learn/` and the client libraries were only searched.

## Findings, worst first

| | Finding | Outcome |
|---|---|---|
| 1 | The files of `serve/coordinator` did not say what they hold. Membership and erasure were in `operation.go`, the status and the events in `query.go`, and downloads in `checkin.go` and `task.go` | Fixed: one file for each subject |
| 2 | Nothing described the order in which a request meets the 24 files of `serve/server`. `pipeline.go` also authorized, and wrote refusals. The log dropped the cause of a refusal, even one whose comment said that it "is only logged" | Fixed: a package comment, three files, and `cause` in the log |
| 3 | 1,720 Go lines exceeded 140 columns, and 375 exceeded 160. Many assigned three unrelated values at once | Reduced to 556 and 113, mostly in `learn/` and the client libraries, which were left alone. A tool broke the lines and compared the syntax trees |
| 4 | Three functions that most features must change exceeded 70 lines. `describeEvent` (100) chose its text by branches that overrode each other. `runNode` (81) and `openTask` (80) mixed the order of the start with options and policies | Fixed. 300,000 random events got the same sentences from the new package `description` |
| 5 | Logic was written several times: the fsync of a directory in five packages, a bounded parallel loop in three, a retry loop in two, and the change of a node's options in 23 places of its tests | Fixed: `base/vfsutil`, `base/syncutil` and `configureNode` |
| 6 | The journal had 472 files in one directory, and 291 named their finder's working name or report number | Fixed: `bugs/` and an index |
| 7 | Methods had only a verb (`Ensure`, `Maintain`, `Retain`, `Gather`), and a few tests had metaphors | Fixed in `storage/`. `Operate`, `Replace` and `Ask` are public, and stay |
| 8 | `--audit` and privacy did not say beside their options why they are off | Fixed |
| 9 | An event's evidence is JSON without a shared type. Six packages write it, mostly from format strings, and three decode it into private structs. A mistyped key only drops a clause | Open. The ledger writes and reads it too, so a change of its bytes would be a change of the format |
| 10 | 18 structs of `consensus` share one mutable `*core`. Only the restart rule is a pure function | Open. A redesign just before a release risks more than it gains |
| 11 | 107 test files share the package `serve/node`, which takes minutes, and many define methods for the others | Partly fixed: eight such methods moved to `cluster*_test.go` |
| 12 | Only tests call `Replica.Propose`, `OfferLeadership`, `Coordinator.WriteBackup`, `tensor.AliasAsFloats` and `kv.Memory` | Kept: tests of other packages need them |

No linter enforces the lengths of lines or functions.

## Mechanisms that a redesign was to replace

The guess was that these were left over. None is.

| Mechanism | Why it stays |
|---|---|
| A node with a new disk copies a stalled task's payloads | Without it `TestIntactUpdatesOfStalledEpochSurviveLossOfEachDiskInTurn` loses an acknowledged update (run) |
| `store/tail.go` parses the end of Pebble's log | Without it `TestBadChecksumsAfterPowerLossLoseNoEntry` loses an acknowledged entry (run) |
| The estimate of net/http's memory for callers without a token | [A limit on connections does not bound it](limits-from-configuration.md) (read, not run) |
| The rewriting of net/http's HTTP/1 refusals | Without it [a TCP reset destroys the reply](bugs/protocol-refusals-without-problem.md) to a large upload (read, not run) |
| The reviewer's rules on signatures | They are [all that a task without loss reports has](calibrated-predictions.md) (read, not run) |

`deadcode` finds no unreachable function apart from the C library's exports, which C calls.

## Duplicates that stay

- `migration/replay` and `format4pb` copy the ledger of 0.3.1 on purpose: their behavior must not follow later changes.
- `atomicfile` syncs directories with package `os`, since the Go client must not import Pebble.
- The blob and payload stores each have a loop of 12 lines that answers a fetch. Sharing it needs two callbacks, and is no shorter.
