package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestDashSelectsTheStandardStreams(t *testing.T) {
	t.Parallel()
	source, target := startTestCluster(t, 1, nil), startTestCluster(t, 1, nil)
	source.createTask()
	// A restore refuses trailing bytes, so it fails if the result is also on standard output.
	restore := newRootCommand()
	restore.SetArgs([]string{"restore", "-", "--operator-dir", target.GetOperatorDirectory()})
	restore.SetIn(strings.NewReader(require.Value(source.tryCommand("backup", "-", "--json"))))
	restore.SetOut(io.Discard)
	require.NoError(t, restore.ExecuteContext(t.Context()))
	_, err := tensor.Parse([]byte(require.Value(target.tryCommand("model", "export", 1, "-"))))
	require.NoError(t, err)
	if os.Remove("-") == nil {
		t.Error(`a command created a file named "-"`)
	}
}
