package main

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/sizing"
)

func TestPlanSelectsNodesUnlessTheyAreGiven(t *testing.T) {
	arguments := []any{"plan", "--parameters", 1_400_000, "--groups", 50, "--rate", 667}
	small, large := executeJSON[sizing.Estimate](t, append(arguments, "--cores", 2)...), executeJSON[sizing.Estimate](t, arguments...)
	require.True(t, small.NodeCount > large.NodeCount, "2 cores need %d nodes, and 8 need %d", small.NodeCount, large.NodeCount)
	given := executeJSON[sizing.Estimate](t, append(arguments, "--nodes", 12)...)
	require.True(t, given.NodeCount == 12 && given.ZoneDown.RunningCount == 8, "got %+v for 12 nodes", given)
	_, err := executeCommand(t, append(arguments, "--nodes", 0)...)
	require.ErrorContains(t, err, "--nodes is 0")
}
