package localcluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/provision"
	"github.com/acfl/acfl/internal/testutil/require"
)

func prepareDirectory(directory string) (*provision.Inventory, error) {
	c := &Cluster{Directory: directory, options: Options{NodeCount: 2}}
	defer c.ports.releaseAll()
	return c.prepareInventory()
}

func requireCompleteCluster(t *testing.T, directory string) {
	t.Helper()
	var names []string
	for _, entry := range require.Value(os.ReadDir(directory)) {
		names = append(names, entry.Name())
	}
	require.True(t, slices.Equal(names, []string{"node-1", "node-2", "operator"}), "the directory holds %v", names)
}

func TestCreationThatWasKilledBeforeItsCommitIsRepeated(t *testing.T) {
	original, image := t.TempDir(), t.TempDir()
	// "acfl init" calls CreateCluster too.
	inventory := &provision.Inventory{Nodes: []provision.Node{{ID: 1, Host: loopbackHost, HTTPPort: 1, PeerPort: 2}}}
	require.NoError(t, provision.CreateCluster(original, inventory, nil, func(config.Config) error {
		// The image is what a SIGKILL would leave now.
		return os.CopyFS(image, os.DirFS(original))
	}))
	require.Value(prepareDirectory(image))
	requireCompleteCluster(t, image)
}

func TestCreationThatWasKilledAfterItsCommitIsFinished(t *testing.T) {
	directory := t.TempDir()
	source := filepath.Join(directory, ".acfl-created")
	created := require.Value(prepareDirectory(source))
	require.NoError(t, os.Rename(filepath.Join(source, "node-1"), filepath.Join(directory, "node-1")))
	require.True(t, require.Value(prepareDirectory(directory)).ClusterID == created.ClusterID, "another cluster was created")
	requireCompleteCluster(t, directory)
}

func TestCreationReplacesNoDirectory(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "node-2"), 0o700))
	_, err := prepareDirectory(directory)
	require.ErrorContains(t, err, "node-2 already exists")
	require.True(t, len(require.Value(os.ReadDir(directory))) == 1, "the refused creation left files")
}

func TestAdditionOfNodeThatWasKilledIsRepeated(t *testing.T) {
	directory := t.TempDir()
	require.Value(prepareDirectory(directory))
	node := provision.Node{ID: 3, Host: loopbackHost, HTTPPort: 1, PeerPort: 2}
	// A SIGKILL can leave a staging directory, and with release 0.3.0 an empty node directory.
	nodeDirectory, stagingDirectory := provision.GetNodeDirectory(directory, node.ID), filepath.Join(directory, ".acfl-staging-node-3")
	require.NoError(t, os.Mkdir(nodeDirectory, 0o700))
	require.NoError(t, os.MkdirAll(filepath.Join(stagingDirectory, "stale"), 0o700))
	require.Value(provision.AddNode(directory, node, nil))
	require.Value(config.Load(filepath.Join(nodeDirectory, provision.ConfigFile)))
	for _, path := range []string{stagingDirectory, filepath.Join(nodeDirectory, "stale")} {
		_, err := os.Stat(path)
		require.ErrorIs(t, err, os.ErrNotExist)
	}
}

func TestAdditionOfNodeThatFailedAfterItsFilesIsRepeated(t *testing.T) {
	directory := t.TempDir()
	require.Value(prepareDirectory(directory))
	node := provision.Node{ID: 3, Host: loopbackHost, HTTPPort: 1, PeerPort: 2}
	inventoryPath := filepath.Join(directory, provision.OperatorDirectory, "inventory.json")
	_, err := provision.AddNode(directory, node, func(*config.Config) {
		// The inventory is written after the node's files, and cannot replace a directory.
		require.NoError(t, os.Rename(inventoryPath, inventoryPath+".saved"))
		require.NoError(t, os.Mkdir(inventoryPath, 0o700))
	})
	require.ErrorContains(t, err, "inventory.json")
	require.NoError(t, os.Remove(inventoryPath))
	require.NoError(t, os.Rename(inventoryPath+".saved", inventoryPath))
	require.Value(provision.AddNode(directory, node, nil))
}
