package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/verify"
)

func TestVerifyChecksNodeProcessesUnderFaults(t *testing.T) {
	t.Parallel()
	reportFile := filepath.Join(t.TempDir(), "report.json")
	output, err := executeCommand(t, "verify", "--nodes", 3, "--secure", "--duration", "12s", "--rate", 20,
		"--parameters", 500, "--signature-size", 256, "--faults", "kill-leader,wipe", "--other-tasks", "emoji", "--report", reportFile)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	content, err := os.ReadFile(reportFile)
	require.NoError(t, err)
	var report verify.Report
	require.NoError(t, json.Unmarshal(content, &report))
	for _, report := range []*verify.Report{&report, report.OtherTasks["emoji"]} {
		if !report.Passed || len(report.Faults) == 0 || len(report.FinalStatuses) != 3 || len(report.Seconds) == 0 {
			t.Errorf("expected a passed report with faults, 3 statuses and a series, got:\n%s", content)
		}
	}
}

func TestVerifyRefusesInvalidFlags(t *testing.T) {
	for flags, expected := range map[string]string{
		"--faults flood":        `unknown fault "flood"`,
		"--encoding f16":        `encoding is "f16"`,
		"--other-tasks default": `task "default" is selected twice`,
		"--nodes 2":             "2 nodes tolerate no fault",
		"--rate NaN":            "rate is NaN",
		"--duration 0s":         "rate times duration is 0",
		"--parameters 1":        "parameter count is 1",
		"--lost-nodes -1":       "lost node count -1",
	} {
		name, value, _ := strings.Cut(flags, " ")
		_, err := executeCommand(t, "verify", name, value)
		require.ErrorContains(t, err, expected)
	}
}
