package node

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

var fixtureRelease = flag.String("fixture-release", "", "write the format fixture of this release into testdata")

func TestWriteFixture(t *testing.T) {
	if *fixtureRelease == "" {
		t.Skip("-fixture-release is not set")
	}
	directory := filepath.Join("testdata", *fixtureRelease)
	// Mkdir refuses to replace the fixture of an earlier release.
	require.NoError(t, os.Mkdir(directory, 0o755))
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, fixtureNodeCount)
		c.formatNodes()
		c.startNodes()
		manifest := fixtureManifest{PublishedReceipts: c.publishFixtureHistory(), UnpublishedReceipts: map[int]api.Receipt{}}
		manifest.NamedTasks = c.createFixtureTasks()
		var backup bytes.Buffer
		require.NoError(t, c.getCoordinator(1).WriteBackup(c.ctx, &backup))

		// A restart moves Pebble's WAL to a table, so the fixture has both.
		c.stopNodes()
		c.startNodes()
		manifest.Content = c.readPublishedContent()
		for nodeID := range c.options {
			marker := 24 + int(nodeID)
			manifest.Resend = c.prepareUpload(nodeID, marker%2, marker)
			manifest.UnpublishedReceipts[marker] = c.sendUpload(nodeID, manifest.Resend)
		}
		// The stopped node must later apply this update from a stored Raft entry. Its payload is in whole copies.
		c.stopNode(fixtureNodeCount)
		time.Sleep(startupDuration)
		manifest.UnpublishedReceipts[30] = c.contributeUpdate(1, 0, 30)
		manifest.Unsent = c.prepareUpload(1, 0, 31)
		c.stopNodes()

		writeFixtureFiles(t, directory, map[string][]byte{
			fixtureDataFile: c.archiveDataDirectories(), fixtureBackupFile: backup.Bytes(), fixtureManifestFile: encodeManifest(manifest),
		})
	})
	synctest.Test(t, func(t *testing.T) { writeLargeFixture(t, directory) })
}

func encodeManifest(manifest any) []byte {
	return append(require.Value(json.MarshalIndent(manifest, "", "  ")), '\n')
}

func writeFixtureFiles(t *testing.T, directory string, contents map[string][]byte) {
	for name, content := range contents {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o644))
	}
}

// publishFixtureHistory creates two trained groups, a merge with its checkpoint, a retirement,
// a pin and an unreleased update. It returns the receipts by marker.
func (c *testCluster) publishFixtureHistory() map[int]api.Receipt {
	c.createTask("w")
	c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true,"client_config":{"rate":0.5}}`)})
	receipts := map[int]api.Receipt{}
	for marker := range 2 * grouping.DefaultConfig().MinReleaseClients {
		receipts[marker] = c.contributeUpdate(1, marker%2, marker)
	}
	c.flushEpoch(1)
	var unused []uint64
	for _, group := range require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Groups {
		if group.AppliedUpdateCount == 0 {
			unused = append(unused, group.ID)
		}
	}
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: receipts[0].Group, Successor: unused[0]})
	c.applyOperation(api.Operation{Type: api.EventRetire, Group: unused[1]})
	c.applyOperation(api.Operation{Type: api.EventPin, Group: receipts[1].Group})
	receipts[20] = c.contributeUpdate(2, 1, 20)
	return receipts
}

// archiveDataDirectories returns a ZIP file with one top-level directory for each stopped node.
func (c *testCluster) archiveDataDirectories() []byte {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for nodeID := uint64(1); nodeID <= fixtureNodeCount; nodeID++ {
		c.addToArchive(archive, c.options[nodeID].FS, c.options[nodeID].DataDirectory, fmt.Sprintf(fixtureNodeDirectory, nodeID))
	}
	require.NoError(c, archive.Close())
	return content.Bytes()
}

func (c *testCluster) addToArchive(archive *zip.Writer, disk vfs.FS, source, name string) {
	if !require.Value(disk.Stat(source)).IsDir() {
		file := require.Value(disk.Open(source))
		_, err := io.Copy(require.Value(archive.Create(name)), file)
		require.NoError(c, errors.Join(err, file.Close()))
		return
	}
	for _, child := range slices.Sorted(slices.Values(require.Value(disk.List(source)))) {
		c.addToArchive(archive, disk, disk.PathJoin(source, child), path.Join(name, child))
	}
}
