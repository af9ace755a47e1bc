package node

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Each directory in testdata holds the files that one release wrote. See docs/storage.md.
const (
	fixtureDataFile      = "data.zip"
	fixtureBackupFile    = "cluster.backup"
	fixtureManifestFile  = "expected.json"
	fixtureNodeDirectory = "node-%d"
	// fixtureNodeCount is the smallest cluster whose payload fragments are not whole copies.
	fixtureNodeCount = 5
)

// fixtureManifest records the replies of the cluster that wrote a fixture. Receipts are keyed by marker.
type fixtureManifest struct {
	Content           publishedContent
	PublishedReceipts map[int]api.Receipt
	// UnpublishedReceipts belong to updates that are in the data directories, but not in Content or the backup.
	UnpublishedReceipts map[int]api.Receipt
	// Resend is one of the unpublished updates. Unsent has a ticket, and was never uploaded.
	Resend, Unsent api.UploadRequest
	NamedTasks     *namedTaskManifest
}

type publishedContent struct {
	TaskID       string
	ClientConfig json.RawMessage
	Groups       []groupContent
	// Successors maps each merged or retired group to the group that it redirects to.
	Successors map[uint64]uint64
	Events     []api.Event
}

type groupContent struct {
	ID, AppliedUpdateCount uint64
	Pinned                 bool
	Checkpoints            []api.Checkpoint
	// The models hold their non-zero parameters by index.
	ServedModel, WorkingModel map[int]float32
}

func TestDataDirectoriesOfEveryReleaseOpen(t *testing.T) {
	runWithEachFixture(t, func(t *testing.T, directory string, manifest fixtureManifest) {
		c := newCluster(t, fixtureNodeCount)
		c.extractDataDirectories(filepath.Join(directory, fixtureDataFile))
		c.startNodes()
		c.expectFixture(manifest)
	})
}

// expectFixture checks the content of the data directories, and that the next epoch applies each unpublished update once.
func (c *testCluster) expectFixture(manifest fixtureManifest) {
	c.expectContent(manifest.Content, manifest.Content.Groups)
	c.expectReceipts(manifest.PublishedReceipts)
	c.expectReceipts(manifest.UnpublishedReceipts)
	publishedCount, unpublishedCount := len(manifest.PublishedReceipts), len(manifest.UnpublishedReceipts)
	c.expectUpdateCounts(publishedCount+unpublishedCount, publishedCount)

	isResendDuplicate := c.sendUpload(1, manifest.Resend).Duplicate
	c.flushEpoch(2)
	if !isResendDuplicate || c.sendUpload(2, manifest.Unsent).Duplicate {
		c.Error("expected Resend to be a duplicate, and Unsent to be accepted")
	}
	c.flushEpoch(1)
	c.expectUpdateCounts(publishedCount+unpublishedCount+1, publishedCount+unpublishedCount+1)
	for marker, receipt := range manifest.UnpublishedReceipts {
		if model := c.readAppliedUpdates(receipt.Group); model[marker] <= 0 {
			c.Errorf("update %d is missing from the model %v of group %d", marker, model, receipt.Group)
		}
	}
	if manifest.NamedTasks != nil {
		c.expectFixtureTasks(manifest.NamedTasks, manifest.Content.Groups)
	}
}

func TestBackupOfEveryReleaseRestores(t *testing.T) {
	runWithEachFixture(t, func(t *testing.T, directory string, manifest fixtureManifest) {
		c := startCluster(t)
		backup := require.Value(os.ReadFile(filepath.Join(directory, fixtureBackupFile)))
		event, err := c.getCoordinator(1).Restore(c.ctx, bytes.NewReader(backup))
		require.NoError(t, err)
		manifest.Content.Events = append(manifest.Content.Events, event)
		c.expectContent(manifest.Content, manifest.Content.Groups)
		c.expectReceipts(manifest.PublishedReceipts)
		c.expectUpdateCounts(len(manifest.PublishedReceipts), len(manifest.PublishedReceipts))
	})
}

func runWithEachFixture(t *testing.T, test func(t *testing.T, directory string, manifest fixtureManifest)) {
	for _, release := range require.Value(os.ReadDir("testdata")) {
		t.Run(release.Name(), func(t *testing.T) {
			directory, manifest := filepath.Join("testdata", release.Name()), readManifest(release.Name())
			synctest.Test(t, func(t *testing.T) { test(t, directory, manifest) })
		})
	}
}

func (c *testCluster) extractDataDirectories(archivePath string) {
	archive := require.Value(zip.OpenReader(archivePath))
	defer archive.Close()
	for nodeID, options := range c.options {
		source := require.Value(fs.Sub(archive, fmt.Sprintf(fixtureNodeDirectory, nodeID)))
		require.NoError(c, fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if entry.IsDir() {
				return options.FS.MkdirAll(options.getPath(name), 0o700)
			}
			file := require.Value(options.FS.Create(options.getPath(name), vfs.WriteCategoryUnspecified))
			_, err = file.Write(require.Value(fs.ReadFile(source, name)))
			return errors.Join(err, file.Sync(), file.Close())
		}))
		syncDirectories(c, options.FS, "/")
	}
}

func syncDirectories(t require.TestingT, disk vfs.FS, path string) {
	if !require.Value(disk.Stat(path)).IsDir() {
		return
	}
	for _, child := range require.Value(disk.List(path)) {
		syncDirectories(t, disk, disk.PathJoin(path, child))
	}
	directory := require.Value(disk.OpenDir(path))
	require.NoError(t, errors.Join(directory.Sync(), directory.Close()))
}

// readPublishedContent also sets c.task.
func (c *testCluster) readPublishedContent() publishedContent {
	node := c.getCoordinator(1)
	c.task = require.Value(node.GetTask(c.ctx))
	content := publishedContent{
		TaskID: c.task.TaskID, ClientConfig: c.task.ClientConfig, Successors: map[uint64]uint64{},
		Events: require.Value(node.ListEvents(c.ctx, api.EventQuery{})).Events,
	}
	for _, group := range require.Value(node.ListGroups(c.ctx)).Groups {
		content.Groups = append(content.Groups, groupContent{
			ID: group.ID, AppliedUpdateCount: group.AppliedUpdateCount, Pinned: group.Pinned, Checkpoints: group.Checkpoints,
			ServedModel: selectNonZero(c.readServedModel(group.ID)), WorkingModel: selectNonZero(c.readAppliedUpdates(group.ID)),
		})
	}
	for _, event := range content.Events {
		if event.Successor != 0 {
			content.Successors[event.Group] = require.Value(node.GetGroupModel(c.ctx, event.Group, api.EncodingF32)).Group
		}
	}
	return content
}

func selectNonZero(parameters []float32) map[int]float32 {
	values := map[int]float32{}
	for index, value := range parameters {
		if value != 0 {
			values[index] = value
		}
	}
	return values
}

func (c *testCluster) expectReceipts(receipts map[int]api.Receipt) {
	c.Helper()
	for marker, expected := range receipts {
		receipt, err := c.getCoordinator(2).GetLatestReceipt(c.ctx, fmt.Sprint("client", marker))
		if err != nil || receipt != expected {
			c.Errorf("receipt %d is %+v with error %v, expected %+v", marker, receipt, err, expected)
		}
	}
}

func (c *testCluster) expectUpdateCounts(acceptedCount, appliedCount int) {
	c.Helper()
	time.Sleep(time.Second) // A status is local, so every follower must have applied the last commit.
	for nodeID := range c.nodes {
		status := c.getCoordinator(nodeID).GetStatus()
		if status.AcceptedUpdateCount != uint64(acceptedCount) || status.AppliedUpdateCount != uint64(appliedCount) ||
			len(status.Alarms) > 0 && len(c.nodes) == len(c.options) {
			c.Errorf("status is %+v, expected %d accepted and %d applied updates, and no alarm if all nodes run",
				status, acceptedCount, appliedCount)
		}
	}
}

// encodeStoredFields returns the JSON of the content, after clearing the fields that a node derives for display.
func (p publishedContent) encodeStoredFields() []byte {
	for index := range p.Events {
		p.Events[index].Description, p.Events[index].Labels = "", nil
	}
	for _, group := range p.Groups {
		for index := range group.Checkpoints {
			group.Checkpoints[index].MergedLabel = api.GroupLabel{}
		}
	}
	return require.Value(json.Marshal(p))
}

// expectContent compares JSON, which ignores the white space that the manifest adds to each json.RawMessage.
func (c *testCluster) expectContent(expected publishedContent, defaultGroups []groupContent) {
	c.Helper()
	actual := c.readPublishedContent()
	expected.Groups = c.replaceReleasedUpdates(expected.Groups, defaultGroups)
	actualJSON, expectedJSON := actual.encodeStoredFields(), expected.encodeStoredFields()
	if !slices.Equal(actualJSON, expectedJSON) {
		c.Errorf("content is\n%s\nexpected\n%s", actualJSON, expectedJSON)
	}
}
