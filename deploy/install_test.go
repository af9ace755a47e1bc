package deploy_test

import (
	"encoding/base64"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

func createEmptyFiles(t *testing.T, directory string, names ...string) {
	for _, name := range names {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
}

func TestInstallNodeUsesExistingDirectoriesAndKeepsAnExistingNode(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1})
	require.NoError(t, cluster.Kill(1))
	root, nodeDirectory := t.TempDir(), filepath.Dir(cluster.GetNodes()[0].ConfigFile)
	createEmptyFiles(t, root, "var/lib/acfl/lost+found/file", "etc/acfl/notes", "other/acfl.toml")
	t.Setenv("DESTDIR", root)
	requireSuccess(t, "bash", "systemd/install-node", nodeDirectory)
	if output, err := exec.Command("systemd/install-node", filepath.Join(root, "other")).CombinedOutput(); err == nil ||
		!strings.Contains(string(output), "already has a node") {
		t.Errorf("second installation: error = %v, output = %s", err, output)
	}
	require.NoError(t, os.RemoveAll(nodeDirectory))
	require.NoError(t, os.Symlink(filepath.Join(root, "etc/acfl"), nodeDirectory))
	require.NoError(t, cluster.Restart(1))
	require.NoError(t, cluster.WaitUntilReady(t.Context(), 1))
}

func TestPackSecretsOmitsAppleDoubleFilesAndKeepsOtherSecrets(t *testing.T) {
	directory := t.TempDir()
	createEmptyFiles(t, directory, "node-1/acfl.toml", "node-1/shared/key.pem",
		"node-1/shared/._key.pem", "node-1/data/log", "node-1/data/._log", "secrets/other")
	requireSuccess(t, "bash", "helm/pack-secrets", directory)
	require.Value(os.Stat(filepath.Join(directory, "secrets/other")))
	for secret, expected := range map[string]string{"keys": "./shared/key.pem", "bootstrap": "./log"} {
		data := parseObjects(t, readFile(t, filepath.Join(directory, "secrets", secret+".yaml")))[0].Data
		path := filepath.Join(t.TempDir(), "archive")
		require.NoError(t, os.WriteFile(path,
			require.Value(base64.StdEncoding.DecodeString(data["node.tar.gz"]+data["node-1.tar.gz"])), 0o600))
		names := requireSuccess(t, "tar", "-tzf", path)
		if !strings.Contains(names, expected) || strings.Contains(names, "._") {
			t.Errorf("%s holds %q, expected %s and no ._ file", secret, names, expected)
		}
	}
}
