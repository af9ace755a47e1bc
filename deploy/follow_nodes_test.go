package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

// The resolver and nginx are mocks: getent reads the file NAME, and a reload records the address that nginx would load.
func TestFollowNodesReloadsAfterMove(t *testing.T) {
	directory := t.TempDir()
	writeFile := func(name, content string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o700))
	}
	readReloads := func() []string {
		content, _ := os.ReadFile(filepath.Join(directory, "reloads")) // It is missing before the first reload.
		return strings.Fields(string(content))
	}
	writeFile("getent", "#!/bin/sh\ncat \"$2\" 2>/dev/null\n")
	writeFile("nginx", "#!/bin/sh\nrm refusal 2>/dev/null && exit 1\n[ \"$*\" = '-s reload' ] && cat node-3.example.com >>reloads\n")
	writeFile("node-3.example.com", "192.0.2.1\n")
	command := exec.CommandContext(t.Context(), require.Value(filepath.Abs("nginx/follow-nodes")),
		require.Value(filepath.Abs("nginx/acfl.conf")))
	command.Dir, command.Env = directory, append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"))
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	require.WaitUntil(t, time.Minute, "the first reload", func() bool { return len(readReloads()) == 1 })

	writeFile("refusal", "")
	writeFile("node-3.example.com", "192.0.2.2\n")
	require.WaitUntil(t, time.Minute, "a reload with the new address, after a refused one", func() bool {
		return strings.Join(readReloads(), " ") == "192.0.2.1 192.0.2.2"
	})
}
