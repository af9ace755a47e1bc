package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate"
)

func runSmallSimulation(t *testing.T, flags ...any) (report simulate.Report, output string) {
	t.Helper()
	reportFile := filepath.Join(t.TempDir(), "report.json")
	output, err := executeCommand(t, append([]any{
		"simulate", "--communities", 2, "--clients", 120, "--vocabulary", 64, "--checkins", 600, "--hours", 12,
		"--max-stale-hours", 1, "--epoch-seconds", 1200, "--grouping", "initial_seeds=8", "--report", reportFile,
	}, flags...)...)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(readTestFile(t, reportFile), &report))
	report.CheckInsPerSecond = 0
	return report, output
}

func TestSimulateOnOwnClusterAgreesWithInProcessRun(t *testing.T) {
	inProcess, _ := runSmallSimulation(t, "--in-process")
	if again, _ := runSmallSimulation(t, "--in-process"); !reflect.DeepEqual(inProcess, again) {
		t.Errorf("two in-process runs with one seed differ:\n%+v\n%+v", inProcess, again)
	}
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	report, output := runSmallSimulation(t, "--nodes", 1, "--baselines")
	if report.RecoveredCount != 2 || report.AppliedCount != inProcess.AcknowledgedCount || !report.HasNoHarm {
		t.Errorf("expected 2 communities, %d applied updates and no harm, got:\n%s", inProcess.AcknowledgedCount, output)
	}
	if difference := report.MeanLoss - inProcess.MeanLoss; max(difference, -difference) > 0.03 {
		t.Errorf("mean loss is %g on a cluster and %g in process", report.MeanLoss, inProcess.MeanLoss)
	}
	if !strings.Contains(output, "community-01") || !strings.Contains(output, "ORACLE") {
		t.Errorf("the output has no table with baselines:\n%s", output)
	}
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory still holds %v (error %v)", entries, err)
	}
}

func TestSimulateReportsGapsToCentralLosses(t *testing.T) {
	centralFile := filepath.Join(t.TempDir(), "central.json")
	require.NoError(t, os.WriteFile(centralFile,
		[]byte(`{"community-00": {"central_loss": 2}, "community-01": {"central_loss": 0}}`), 0o600))
	report, output := runSmallSimulation(t, "--in-process", "--night-hours", 3, "--central", centralFile)
	if report.WorstGap != report.Communities[1].Loss || !strings.Contains(output, "Gap to centralized training") {
		t.Errorf("the worst gap is %g, expected the loss of community-01:\n%s", report.WorstGap, output)
	}
}

func TestWrongMergesRaiseNoDeployedLoss(t *testing.T) {
	report, output := runSmallSimulation(t, "--nodes", 1, "--wrong-merges", 1, "--unchecked-share", 1, "--community-divergence", 0.8)
	mergeCount := 0
	for _, event := range report.Events {
		if event.Source == "operator" {
			mergeCount++
		}
	}
	if mergeCount != 1 || report.WorstRise > 0.1 || report.WorstExcess > 0.05 {
		t.Errorf("expected 1 merge by the operator, a rise of at most 0.1 and an excess of at most 0.05, got %d merges:\n%s",
			mergeCount, output)
	}
}

func TestSimulateRefusesInvalidFlagsBeforeItRuns(t *testing.T) {
	directory := t.TempDir()
	for expected, flags := range map[string][]any{
		"--epoch-seconds is 0":        {"--epoch-seconds", 0},
		"--absence-days":              {"--communities", 1, "--clients", 30, "--vocabulary", 16, "--absence-days", -1},
		"--encoding":                  {"--encoding", "f8"},
		`--grouping "seeds=3"`:        {"--grouping", "seeds=3"},
		"grouping.initial_seeds is 0": {"--grouping", "initial_seeds=0"},
		"community count is 0":        {"--communities", 0},
		"dialect count is 2":          {"--communities", 2, "--dialects", 2},
		"is a directory":              {"--report", directory},
		"no such file or directory":   {"--report", filepath.Join(directory, "absent", "report.json")},
		"dataset.json":                {"--workload", directory},
		"train-images":                {"--images", directory},
		"[clients workload]":          {"--workload", directory, "--clients", 5},
		"[in-process nodes]":          {"--in-process", "--nodes", 5},
	} {
		_, err := executeCommand(t, append([]any{"simulate"}, flags...)...)
		require.ErrorContains(t, err, expected)
	}
}

func TestSimulatedFleetIsPacedUnlessTurnedOff(t *testing.T) {
	flags := []any{"--communities", 1, "--dialects", 0, "--clients", 30, "--checkins", 2400, "--hours", 24, "--stale-share", 0}
	unpaced, _ := runSmallSimulation(t, append(flags, "--in-process", "--no-pacing")...)
	for _, backend := range [][]any{{"--in-process"}, {"--nodes", 1}} {
		paced, output := runSmallSimulation(t, append(flags, backend...)...)
		if unpaced.DeferredCount > 0 || paced.AppliedCount > unpaced.AppliedCount*9/10 || paced.MeanLoss > unpaced.MeanLoss+0.02 {
			t.Errorf("expected at most 90%% of %d updates, and a loss near %.3f, with %v:\n%s",
				unpaced.AppliedCount, unpaced.MeanLoss, backend, output)
		}
	}
}
