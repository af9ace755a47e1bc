package node

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/sample"
	"github.com/acfl/acfl/internal/testutil/require"
)

// findStoredSignature returns the signature of clientID in the samples file of a node, or nil.
func (c *testCluster) findStoredSignature(nodeID uint64, clientID string) []byte {
	options, key := c.options[nodeID], grouping.ComputeClientKey(clientID)
	file := sample.NewStore(options.FS, options.getPath(sampleDirectory))
	require.NoError(c, file.Load())
	for _, record := range file.ListRecords() {
		if bytes.Equal(record.Client, key[:]) {
			return record.Signature
		}
	}
	return nil
}

// findFiles returns each file below subdirectory, on any node, that contains data.
func (c *testCluster) findFiles(subdirectory string, data []byte) (found []string) {
	for nodeID, options := range c.options {
		for paths := []string{options.getPath(subdirectory)}; len(paths) > 0; paths = paths[1:] {
			if require.Value(options.FS.Stat(paths[0])).IsDir() {
				for _, name := range require.Value(options.FS.List(paths[0])) {
					paths = append(paths, options.FS.PathJoin(paths[0], name))
				}
				continue
			}
			file := require.Value(options.FS.Open(paths[0]))
			if bytes.Contains(require.Value(io.ReadAll(file)), data) {
				found = append(found, fmt.Sprintf("%s of node %d", paths[0], nodeID))
			}
			require.NoError(c, file.Close())
		}
	}
	return found
}

func (c *testCluster) expectAbsentFromFiles(subdirectory string, data []byte) {
	c.Helper()
	for _, path := range c.findFiles(subdirectory, data) {
		c.Errorf("%s contains data, expected it to be absent", path)
	}
}

// Node 1 stores the first signature of client0, and is down during the erasure and the client's next upload.
func TestErasedSignatureLeavesTheSamplesDespiteANewUpload(t *testing.T) {
	runWithSample(t, func(c *testCluster) {
		c.stopNode(1)
		signature := c.findStoredSignature(1, "client0")
		if signature == nil {
			c.Fatal("node 1 has stored no signature of client0")
		}
		time.Sleep(startupDuration)
		require.NoError(c, c.getCoordinator(2).EraseClient(c.ctx, "client0"))
		request := c.prepareUpload(2, 0, 0)
		request.Sequence = 2
		c.sendUpload(2, request)
		c.flushEpoch(2)
		c.startNode(1)
		time.Sleep(time.Minute + time.Second)
		c.expectAbsentFromFiles(sampleDirectory, signature)
		if c.findStoredSignature(2, "client0") == nil || c.findStoredSignature(1, "client3") == nil {
			c.Error("the signature that follows the erasure, or that of another client, is missing")
		}
	})
}

// The request ends as soon as the ledger has recorded the erasure, as it would if its node failed.
func TestInterruptedErasureReachesTheReviewer(t *testing.T) {
	runWithSample(t, func(c *testCluster) {
		c.proposeErasure("client0")
		c.flushEpoch(1)
		c.requireSplitOf(1, sampledClientCount-1)
	})
}

func (c *testCluster) proposeErasure(clientID string) {
	key := grouping.ComputeClientKey(clientID)
	change := &ledgerpb.ChangeClient{OperationId: key[:], Client: key[:], Action: ledgerpb.ChangeClient_ACTION_ERASE}
	require.Value(c.nodes[1].ledger.Propose(c.ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_ChangeClient{ChangeClient: change}}))
}

// A spare that has won a single client has that client's signature as its centroid.
func TestLaterBackupHoldsNothingOfAnErasedOutlier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNodes(func(options *Options) { options.Grouping.InitialSeeds, options.Grouping.SpareSeeds = 1, 0 })
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		for marker := range testParameterCount {
			c.contributeUpdate(1, 0, marker)
		}
		// The spares come after the group has its centroid, or one of them could win these clients instead.
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"grouping":{"spare_seeds":2}}`)})
		c.flushEpoch(1)
		request := c.prepareUpload(1, 0, -1)
		signature := tensor.DrawNormal(rand.New(rand.NewPCG(1, 2)), testSignatureSize, 0.1)
		signature[0] = -1
		var builder tensor.Builder
		builder.AddFloats(api.SignatureTensor, []int{testSignatureSize}, signature, tensor.F32)
		builder.AddFloats("w", []int{testParameterCount}, slices.Repeat([]float32{0.1}, testParameterCount), tensor.F32)
		request.Body = builder.Encode()
		c.sendUpload(1, request)

		patterns := map[string][]byte{
			"signature":      tensor.EncodeFloats(signature),
			"contributor ID": binary.LittleEndian.AppendUint64(nil, grouping.ComputeClientKey(request.ClientID).GetContributorID()),
		}
		expectInBackup := func(isExpected bool) {
			t.Helper()
			var backup bytes.Buffer
			require.NoError(t, c.getCoordinator(2).WriteBackup(c.ctx, &backup))
			for name, pattern := range patterns {
				if isFound := bytes.Contains(backup.Bytes(), pattern); isFound != isExpected {
					t.Errorf("the presence of the client's %s in the backup is %t, expected %t", name, isFound, isExpected)
				}
			}
		}
		expectInBackup(true)
		require.NoError(t, c.getCoordinator(3).EraseClient(c.ctx, request.ClientID))
		expectInBackup(false)
		time.Sleep(time.Minute)
		c.expectAbsentFromFiles(payloadDirectory, patterns["signature"])
	})
}
