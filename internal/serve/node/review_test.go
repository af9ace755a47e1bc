package node

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/storage/sample"
	"github.com/acfl/acfl/internal/testutil/require"
)

const sampledClientCount = 90

// runWithSample runs test on one group, whose paused reviewer has observed two communities through all nodes.
func runWithSample(t *testing.T, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNodes(func(options *Options) { options.Grouping.InitialSeeds = 1 })
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.contributeSample("client")
		test(c)
	})
}

// contributeSample pauses the reviewer, and publishes the updates of two communities.
func (c *testCluster) contributeSample(clientPrefix string) {
	c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
	random := rand.New(rand.NewPCG(1, 2))
	for index := range sampledClientCount {
		signature := tensor.DrawNormal(random, testSignatureSize, 0.1)
		signature[index%2] += 2
		var builder tensor.Builder
		builder.AddFloats(api.SignatureTensor, []int{testSignatureSize}, signature, tensor.F32)
		builder.AddFloats("w", []int{testParameterCount}, signature[:testParameterCount], tensor.F32)
		nodeID, clientID := uint64(1+index%testNodeCount), fmt.Sprint(clientPrefix, index)
		reply, err := c.getCoordinator(nodeID).CheckIn(c.ctx, api.CheckInRequest{
			ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(0, -1),
		})
		require.NoError(c, err)
		c.sendUpload(nodeID, api.UploadRequest{
			ClientID: clientID, Sequence: 1, Ticket: reply.Ticket, ExampleCount: 1, Body: builder.Encode(),
		})
	}
	c.flushEpoch(1)
}

// requireSplitOf resumes the reviewer, and fails unless it splits the group on the evidence of clientCount clients.
func (c *testCluster) requireSplitOf(nodeID uint64, clientCount int) {
	c.Helper()
	resumed, err := c.getCoordinator(nodeID).Operate(c.ctx,
		api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":false}`)})
	require.NoError(c, err)
	c.flushEpoch(nodeID)
	list, err := c.getCoordinator(nodeID).ListEvents(c.ctx, api.EventQuery{After: resumed.Sequence})
	require.NoError(c, err)
	if len(list.Events) != 1 || list.Events[0].Type != api.EventSplit {
		c.Fatalf("the events are %+v; expected one split", list.Events)
	}
	var evidence map[string]float64
	require.NoError(c, json.Unmarshal(list.Events[0].Evidence, &evidence))
	if count := int(evidence["client_count"] + evidence["other_client_count"]); count != clientCount {
		c.Errorf("the split has the evidence of %d clients; expected %d", count, clientCount)
	}
}

func TestSampleSurvivesAFullRestart(t *testing.T) {
	runWithSample(t, func(c *testCluster) {
		c.stopNodes()
		c.startNodes()
		c.requireSplitOf(1, sampledClientCount)
	})
}

func TestLossOfTheLeaderLosesOnlyItsShareOfTheSample(t *testing.T) {
	runWithSample(t, func(c *testCluster) {
		leader := c.nodes[1].ledger.Replica.GetStatus().LeaderID
		c.stopNode(leader)
		time.Sleep(startupDuration)
		c.requireSplitOf(leader%testNodeCount+1, sampledClientCount-sampledClientCount/testNodeCount)
	})
}

func TestErasureReachesTheSamplesOfAStoppedNode(t *testing.T) {
	runWithSample(t, func(c *testCluster) {
		c.stopNode(1)
		time.Sleep(startupDuration)
		require.NoError(c, c.getCoordinator(2).EraseClient(c.ctx, "client0"))
		c.stopNodes()
		c.startNodes()
		c.requireSplitOf(1, sampledClientCount-1)

		time.Sleep(time.Minute)
		options := c.options[1]
		file := sample.NewStore(options.FS, options.getPath(sampleDirectory))
		require.NoError(c, file.Load())
		if count, expected := len(file.ListRecords()), sampledClientCount/testNodeCount-1; count != expected {
			c.Errorf("the file of node 1 holds %d signatures; expected %d", count, expected)
		}
	})
}
