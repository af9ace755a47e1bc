package faulttest

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/verify"
)

var runsMutations = flag.Bool("mutations", false, "build the node with each planted bug, and expect a violation")

// edit replaces the only occurrence of original in a file under internal/.
type edit struct {
	file, original, replacement string
}

type mutation struct {
	name string
	// expectedCheck must report a violation. If it is empty, the schedule must pass.
	expectedCheck string
	faults        string
	edits         []edit
}

func listMutations() []mutation {
	const (
		proposePublish = "\tif _, err := d.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{"
		addDelta       = "sealed.plan.AddDelta(s.vectors, updateIndex, update)"
	)
	// A deposed leader's Publish is rarely late enough to matter, so these edits make it race with
	// every epoch that has updates, until the ledger applies one. The checks must then find that single lost epoch.
	latePublish := []edit{
		{"epoch/runner.go", "import (", `import ("sync/atomic"`},
		{"epoch/runner.go", "type Runner struct {", "var isLatePublishApplied atomic.Bool; type Runner struct {"},
		{"epoch/driver.go", "type driver struct {", "type driver struct { previous *ledgerpb.Publish"},
		{"epoch/driver.go", proposePublish, `if d.previous != nil && d.previous.Epoch < number && len(sealed.updates) > 0 && !isLatePublishApplied.Load() {
			if _, err := d.Ledger.Propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: d.previous}}); err == nil {
				isLatePublishApplied.Store(true)
			}
		}
		d.previous = publish
		` + proposePublish},
	}
	publishUnconditionally := edit{"cluster/ledger/publish.go", "if err := l.checkPublish(publish); err != nil {",
		"if sealed := l.view.Control.Sealed; sealed != nil && len(publish.Outcomes) == 0 { publish.Epoch = sealed.Epoch } else if err := l.checkPublish(publish); err != nil {"}
	return []mutation{
		{"no fsync of the log", verify.CheckRecovery, "kill-all", []edit{
			{"cluster/consensus/store/log.go", "pebble.Sync,", "pebble.NoSync,"}}},
		{"no fsync of payloads and blobs", verify.CheckRecovery, "kill-all", []edit{
			{"storage/segment/blockwriter.go", "b.SyncData()", "nil"}}},
		{"no deduplication", verify.CheckMarkWeights, "kill-leader", []edit{
			{"cluster/ledger/accept.go", "return Duplicate", "return Accepted"}}},
		{"refusal of an accepted update", verify.CheckRefusedUpdates, "kill-leader", []edit{
			{"serve/coordinator/upload.go", "receipt := buildReceipt(verdict.Client)", `receipt := buildReceipt(verdict.Client)
			if verdict.Decision == ledger.Accepted && receipt.Index%2 == 0 { return receipt, api.NewProblem(api.CodeUnavailable, "planted") }`}}},
		{"local reads", verify.CheckReads, "partition-leader", []edit{
			{"cluster/ledger/replicated/replicated.go", "l.Replica.WaitForRead(ctx)", "ctx.Err()"}}},
		{"early collection", verify.CheckRecovery, "kill-leader", []edit{
			{"storage/catalog/maintain.go", "Collect(version - ledger.StampWindow)", "Collect(version)"}}},
		{"late publish alone is harmless", "", "kill-leader", latePublish},
		{"unconditional publish", verify.CheckMarks, "kill-leader", slices.Concat(latePublish, []edit{publishUnconditionally})},
		// The counters and tallies stay right under the next three, so only the parameters show them.
		{"update left out of a sum", verify.CheckMarks, "kill-leader", []edit{
			{"epoch/worker.go", addDelta, "if updateIndex != 20 { " + addDelta + " }"}}},
		{"update summed twice", verify.CheckMarkWeights, "kill-leader", []edit{
			{"epoch/worker.go", addDelta, addDelta + "; if updateIndex == 20 { " + addDelta + " }"}}},
		{"merge drops a model", verify.CheckMarks, "kill-leader", []edit{
			{"learn/engine/vector.go", "reader.addVector(float64(foldWeight),", "reader.addVector(0,"}}},
	}
}

// writeOverlay returns the file for go's -overlay flag. The source tree is not modified.
func writeOverlay(t *testing.T, edits []edit) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for index, e := range edits {
		path, err := filepath.Abs(filepath.Join("..", "..", e.file))
		require.NoError(t, err)
		source, err := os.ReadFile(cmp.Or(replacements[path], path))
		require.NoError(t, err)
		if count := strings.Count(string(source), e.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1", e.file, count, e.original)
		}
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), e.original, e.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayFile := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayFile, overlay, 0o600))
	return overlayFile
}

func TestMutationIsDetected(t *testing.T) {
	if !*runsMutations {
		t.Skip("each mutation needs its own build; pass -mutations")
	}
	for _, m := range listMutations() {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeOverlay(t, m.edits), "-vet=off", "-count=1", ".",
				"-run", "TestSchedule", "-seeds", "1", "-faults", m.faults).CombinedOutput()
			if m.expectedCheck == "" {
				if err != nil {
					t.Fatalf("expected no violation, got:\n%s", output)
				}
				return
			}
			_, violations, found := strings.Cut(string(output), "violation of "+m.expectedCheck+":")
			if !found {
				t.Fatalf("expected a violation of %s, got:\n%s", m.expectedCheck, output)
			}
			firstViolation, _, _ := strings.Cut(violations, "\n")
			t.Log(firstViolation)
		})
	}
}
