//go:build cgo

package main

import (
	"os/exec"
	"testing"

	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/ctest"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

func TestInterface(t *testing.T) {
	program := ctest.BuildProgram(t, ctest.BuildLibrary(t, "../.."), "testdata/interface_test.c")
	endpoints := clustertest.Start(t, localcluster.Options{NodeCount: 1, Executable: clustertest.BuildExecutable(t)}).GetEndpoints()
	admin := require.Value(client.NewAdmin(client.Options{Endpoints: endpoints}, ""))
	defer admin.Close()
	require.Value(admin.CreateTask(t.Context(), require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": {1, 2, 3}},
		Frozen:     map[string]client.Tensor{"vocabulary": {DType: "U8", Shape: []int{2}, Data: []byte("ab")}},
	}))))
	if output, err := exec.CommandContext(t.Context(), program, endpoints[0], t.TempDir()).CombinedOutput(); err != nil {
		t.Fatalf("interface_test: %v\n%s", err, output)
	}
}
