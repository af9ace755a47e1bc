package faulttest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/tools/verify"
)

var runsMutations = flag.Bool("mutations", false, "run a schedule with each planted bug, and expect a violation")

// mutation names a bug in plantedDirectory, and the schedule that must show it.
type mutation struct {
	name string
	// expectedCheck must report a violation. If it is empty, the schedule must pass.
	expectedCheck string
	// faults and durationSeconds configure the test of getTestName.
	faults          string
	durationSeconds int
	nodeCounts      []int
}

// A seed does not fix the order of goroutines, so each schedule must give its bug many occasions to show.
// Under clock-skew no node is down, and the most releases are observed.
func listMutations() []mutation {
	// 3 nodes store whole copies, and 5 store fragments.
	fiveNodes, bothSizes := []int{5}, []int{3, 5}
	return []mutation{
		{"no fsync of the log", verify.CheckRecovery, "kill-all", 60, bothSizes},
		{"no fsync of payloads and blobs", verify.CheckRecovery, "kill-all", 60, bothSizes},
		{"early collection", verify.CheckRecovery, "kill-leader", 180, bothSizes},
		{"held payloads are collected", verify.CheckRecovery, "kill-leader", 40, fiveNodes},
		{"no deduplication", verify.CheckMarkWeights, "kill-leader", 60, fiveNodes},
		{"refusal of an accepted update", verify.CheckRefusedUpdates, "kill-leader", 20, fiveNodes},
		{"local reads", verify.CheckReads, "flapping-partition", 120, fiveNodes},
		{"late publish alone is harmless", "", "kill-leader", 30, fiveNodes},
		{"unconditional publish", verify.CheckMarks, "kill-leader", 40, fiveNodes},
		// The ledger's tallies and counts stay right under the remaining bugs, so only the parameters show them.
		{"update left out of a sum", verify.CheckMarks, "kill-leader", 20, fiveNodes},
		{"update summed twice", verify.CheckMarkWeights, "kill-leader", 60, fiveNodes},
		{"merge drops a working model", verify.CheckMarks, "kill-leader", 60, fiveNodes},
		// The working models stay right too under these.
		{"releases never change the served model", verify.CheckServedMarks, "kill-leader", 20, fiveNodes},
		{"earlier buffers are released again", verify.CheckServedSteps, "clock-skew", 160, fiveNodes},
		{"merge drops a served model", verify.CheckServedMarks, "kill-leader", 90, fiveNodes},
		{"child releases its parent's buffer", verify.CheckServedMarks, "", 0, fiveNodes},
		{"every trial releases its candidate", verify.CheckReleases, "clock-skew", 180, fiveNodes},
		{"erasure drops the sequence number", verify.CheckErasures, "clock-skew", 60, fiveNodes},
		{"erasure steps every group", stepLimitCheck, "clock-skew", 60, fiveNodes},
		{"rollback withdraws no entry", verify.CheckRollbacks, "clock-skew", 120, fiveNodes},
	}
}

// The wrappers depend on the signatures of the functions that they replace, so a change of one fails here.
func TestPlantedBugsCompile(t *testing.T) {
	t.Parallel()
	overlayFile, packages := writeOverlay(t)
	runGo(t, append([]string{"build", "-overlay", overlayFile}, packages...)...)
}

func runGo(t *testing.T, arguments ...string) {
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("go %v: %v\n%s", arguments, err, output)
	}
}

func TestMutationIsDetected(t *testing.T) {
	if !*runsMutations {
		t.Skip("each mutation needs its own schedule; pass -mutations")
	}
	overlayFile, _ := writeOverlay(t)
	binary := filepath.Join(t.TempDir(), "planted.test")
	runGo(t, "test", "-overlay", overlayFile, "-vet=off", "-c", "-o", binary, ".")
	for _, m := range listMutations() {
		for _, nodeCount := range m.nodeCounts {
			t.Run(fmt.Sprintf("%s/nodes=%d", m.name, nodeCount), func(t *testing.T) {
				t.Parallel()
				m.expectDetection(t, binary, nodeCount)
			})
		}
	}
}

func (m mutation) getTestName() string {
	switch firstWord, _, _ := strings.Cut(m.name, " "); {
	case m.faults == "":
		return "TestSplitOfGroupWithBufferedUpdates"
	case firstWord == "held":
		return "TestScheduleWithHeldUpdates"
	case firstWord == "erasure" || firstWord == "rollback":
		return "TestScheduleWithRollbacks"
	default:
		return "TestSchedule"
	}
}

func (m mutation) expectDetection(t *testing.T, binary string, nodeCount int) {
	// Many of the bugs take effect only at a merge or a split, or when the version changes during a fault.
	command := exec.CommandContext(t.Context(), binary, "-test.run=^"+m.getTestName()+"$", "-test.v", "-seeds=1",
		fmt.Sprint("-first-seed=", *firstSeed), "-operation-interval=2s", "-faults="+m.faults,
		fmt.Sprint("-nodes=", nodeCount), fmt.Sprintf("-duration=%ds", m.durationSeconds))
	command.Env = append(os.Environ(), mutationVariable+"="+m.name)
	output, err := command.CombinedOutput()
	if m.expectedCheck == "" {
		if err != nil || !strings.Contains(string(output), "late publish: "+ledger.ErrRejected.Error()) {
			t.Fatalf("expected a rejected late Publish and no violation, got %v and:\n%s", err, output)
		}
		return
	}
	_, violations, found := strings.Cut(string(output), "violation of "+m.expectedCheck+":")
	firstViolation, _, _ := strings.Cut(violations, "\n")
	if !found || strings.Contains(firstViolation, "has no observation") {
		t.Fatalf("expected a violation of %s, got:\n%s", m.expectedCheck, output)
	}
	t.Log(firstViolation)
}
