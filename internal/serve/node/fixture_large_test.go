package node

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/backup/repository"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/objectstore"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Releases since 0.4.0 have a second fixture, with what only a large task without audit stores: chunked vectors, rounded models,
// packed bases and held updates. Its backup is a destination of "acfl backup --to".
const (
	largeDataFile       = "large-data.zip"
	largeRepositoryFile = "large-repository.zip"
	largeManifestFile   = "large-expected.json"
	// A rounded model of this length has two chunks.
	chunkedVectorLength = 3 << 20
	// Update i is the only one that changes parameter i. The first releasedUpdateCount are released, and the next is held.
	releasedUpdateCount = 2
)

// largeManifest describes a task with one group.
type largeManifest struct {
	Head largeHead
	// BaseDigests maps the name of each head so far to the digest of its packed offset from the initial model.
	BaseDigests map[string]string
	// HeldReceipt belongs to an update that is in the data directories, but not in Head or the backup.
	HeldReceipt api.Receipt
}

type largeHead struct {
	Group              uint64
	Entry              api.Head
	Name, ValuesDigest string
}

func computeValuesDigest(values []float32) string {
	return blob.ComputeDigest(tensor.AliasFloats(values)).String()
}

func (c *testCluster) checkInPacked(clientID string) api.CheckInReply {
	request := api.CheckInRequest{ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingPacked, Body: encodeBody(0, -1)}
	return require.Value(c.getCoordinator(1).CheckIn(c.ctx, request))
}

// uploadLargeUpdate also changes enough other parameters for the packed model to be stored as a base.
// They are the same in each update, so that the archives stay small.
func (c *testCluster) uploadLargeUpdate(marker int) api.Receipt {
	clientID, delta, random := fmt.Sprint("client", marker), make([]float32, chunkedVectorLength), rand.New(rand.NewPCG(1, 1))
	for range 15_000 {
		delta[1024+random.IntN(len(delta)-1024)] = float32(2*random.IntN(2) - 1)
	}
	delta[marker] = 1
	var builder tensor.Builder
	builder.AddTensor(require.Value(tensor.Parse(encodeBody(0, -1))).Tensors[0])
	builder.AddFloats("w", []int{len(delta)}, delta, tensor.I8)
	ticket := c.checkInPacked(clientID).Ticket
	return c.sendUpload(1, api.UploadRequest{ClientID: clientID, Sequence: 1, Ticket: ticket, ExampleCount: 1, Body: builder.Encode()})
}

// readPackedOffset downloads the model name as the difference from baseName. An empty baseName selects the whole model.
func (c *testCluster) readPackedOffset(name, baseName string) []float32 {
	var baseOffset []float32
	if baseName != "" {
		baseOffset = c.readPackedOffset(baseName, "")
	}
	model := require.Value(c.getCoordinator(2).GetNamedModel(c.ctx, name, baseName))
	require.True(c, model.Body != nil && model.BaseName == baseName, "the model %q has no difference from %q", name, baseName)
	packed := require.Value(task.ParsePackedModel(model.Body))
	return require.Value(task.DecodeOffset(packed, "w", chunkedVectorLength, tensor.AliasAsFloats(baseOffset)))
}

func (c *testCluster) readLargeHead() largeHead {
	reply := c.checkInPacked("phone")
	model, err := c.getCoordinator(2).GetGroupModel(c.ctx, reply.Group, api.EncodingF32)
	return largeHead{
		Group: reply.Group, Entry: model.Head, Name: reply.BaseName, ValuesDigest: computeValuesDigest(c.decodeModel(model, err)),
	}
}

func writeLargeFixture(t *testing.T, directory string) {
	c := newCluster(t, fixtureNodeCount)
	for id, options := range c.options {
		options.EpochInterval, options.StepBytes, options.Grouping.InitialSeeds = heldEpochInterval, 1<<30, 1
		c.options[id] = options
	}
	c.formatNodes()
	c.startNodes()
	var err error
	c.task, _, err = c.getCoordinator(1).CreateTask(c.ctx, require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": make([]float32, chunkedVectorLength)}, Options: api.TaskOptions{
			SignatureSize: testSignatureSize,
		},
	})))
	require.NoError(t, err)
	c.applyOperation(api.Operation{
		Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true,"grouping":{"min_release_clients":1}}`),
	})

	manifest := largeManifest{BaseDigests: map[string]string{}}
	for marker := range releasedUpdateCount {
		c.uploadLargeUpdate(marker)
		// The first regular epoch spends the initial credit, which a flush does not.
		time.Sleep(2 * heldEpochInterval)
		c.flushEpoch(1)
		manifest.Head = c.readLargeHead()
		manifest.BaseDigests[manifest.Head.Name] = computeValuesDigest(c.readPackedOffset(manifest.Head.Name, ""))
	}
	destination := t.TempDir()
	require.Value(openRepository(destination).WriteBackup(c.ctx, func(ctx context.Context, _ blob.Manifest, output io.Writer) error {
		return c.getCoordinator(1).WriteBackup(ctx, output)
	}, 0))

	manifest.HeldReceipt = c.uploadLargeUpdate(releasedUpdateCount)
	time.Sleep((ledger.StampWindow + 5) * heldEpochInterval)
	seed := c.getCoordinator(1).Ledger.GetView().FindSeed(manifest.Head.Group)
	require.True(t, seed.HeldUpdateCount == 1 && len(seed.Bases) == releasedUpdateCount && len(seed.ServedModel) > len(blob.Digest{}),
		"the group has %d held updates, %d bases and the model %x, expected 1, %d and several chunks",
		seed.HeldUpdateCount, len(seed.Bases), seed.ServedModel, releasedUpdateCount)
	c.stopNodes()

	var backup bytes.Buffer
	archive := zip.NewWriter(&backup)
	require.NoError(t, archive.AddFS(os.DirFS(destination)))
	require.NoError(t, archive.Close())
	writeFixtureFiles(t, directory, map[string][]byte{
		largeDataFile: c.archiveDataDirectories(), largeRepositoryFile: backup.Bytes(), largeManifestFile: encodeManifest(manifest),
	})
}

func openRepository(directory string) repository.Repository {
	return repository.Repository{Store: require.Value(objectstore.Open(directory, os.Getenv)), Task: api.DefaultTaskName}
}

func runWithEachLargeFixture(t *testing.T, test func(c *testCluster, directory string, manifest largeManifest)) {
	paths := require.Value(filepath.Glob(filepath.Join("testdata", "*", largeManifestFile)))
	require.True(t, len(paths) > 0, "no fixture has %s", largeManifestFile)
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			var manifest largeManifest
			require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(path)), &manifest))
			synctest.Test(t, func(t *testing.T) { test(newCluster(t, fixtureNodeCount), filepath.Dir(path), manifest) })
		})
	}
}

// expectDifferences checks that a client that holds any of the bases gets the difference to the current head.
func (c *testCluster) expectDifferences(baseDigests map[string]string) {
	headName := c.checkInPacked("phone").BaseName
	for name, digest := range baseDigests {
		require.True(c, computeValuesDigest(c.readPackedOffset(name, "")) == digest, "the base %q has changed", name)
		require.True(c, slices.Equal(c.readPackedOffset(headName, name), c.readPackedOffset(headName, "")),
			"the difference from %q gives other values than the whole model", name)
	}
}

func TestLargeDataDirectoriesOfEveryReleaseOpen(t *testing.T) {
	runWithEachLargeFixture(t, func(c *testCluster, directory string, manifest largeManifest) {
		c.extractDataDirectories(filepath.Join(directory, largeDataFile))
		c.startNodes()
		c.task = require.Value(c.getCoordinator(1).GetTask(c.ctx))
		c.flushEpoch(1)
		c.expectUpdateCounts(releasedUpdateCount+1, releasedUpdateCount+1)
		c.expectReceipts(map[int]api.Receipt{releasedUpdateCount: manifest.HeldReceipt})
		markers := c.readServedModel(manifest.Head.Group)[:releasedUpdateCount+1]
		require.True(c, slices.Min(markers) > 0, "the updates have the values %v, expected positive ones", markers)
		c.expectDifferences(manifest.BaseDigests)
	})
}

func TestLargeBackupOfEveryReleaseRestores(t *testing.T) {
	runWithEachLargeFixture(t, func(c *testCluster, directory string, manifest largeManifest) {
		archive, destination := require.Value(zip.OpenReader(filepath.Join(directory, largeRepositoryFile))), c.TempDir()
		defer archive.Close()
		require.NoError(c, os.CopyFS(destination, archive))
		var backup bytes.Buffer
		backups := openRepository(destination)
		require.NoError(c, backups.ReadBackup(c.ctx, require.Value(backups.ListBackupIDs(c.ctx))[0], &backup))

		c.formatNodes()
		c.startNodes()
		require.Value(c.getCoordinator(1).Restore(c.ctx, &backup))
		c.task = require.Value(c.getCoordinator(1).GetTask(c.ctx))
		c.expectUpdateCounts(releasedUpdateCount, releasedUpdateCount)
		head := c.readLargeHead()
		require.True(c, head == manifest.Head, "the head is %+v, expected %+v", head, manifest.Head)
		c.expectDifferences(manifest.BaseDigests)
	})
}
