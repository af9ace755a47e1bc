package node

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/serve/coordinator"
	"github.com/acfl/acfl/internal/testutil/require"
)

const (
	testNodeCount      = 3
	testParameterCount = 32
	testSignatureSize  = 64
	// startupDuration is simulated time, enough for recovery and an election.
	startupDuration = 30 * time.Second
)

// testCluster is a set of nodes on a simulated disk, network and clock. Only flushes and operations end an epoch.
type testCluster struct {
	*testing.T
	ctx     context.Context
	options map[uint64]Options
	nodes   map[uint64]*Node
	task    api.Task
	// taskName selects the task that the methods call.
	taskName string
	network  *memnet.Network
}

func runWithCluster(t *testing.T, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.createTask("w")
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		test(c)
	})
}

func startCluster(t *testing.T) *testCluster {
	c := newCluster(t, testNodeCount)
	c.formatNodes()
	c.startNodes()
	return c
}

// newCluster returns stopped nodes with empty disks.
func newCluster(t *testing.T, nodeCount uint64) *testCluster {
	c := &testCluster{
		T: t, ctx: t.Context(), options: map[uint64]Options{}, nodes: map[uint64]*Node{},
		network: memnet.New(1), taskName: api.DefaultTaskName,
	}
	peers := map[uint64]string{}
	for id := uint64(1); id <= nodeCount; id++ {
		peers[id] = fmt.Sprintf("host%d:1", id)
	}
	config := grouping.DefaultConfig()
	config.InitialSeeds, config.SpareSeeds = 8, 0
	t.Cleanup(c.stopNodes)
	for id, address := range peers {
		c.options[id] = Options{
			ClusterID: "test", NodeID: id, DataDirectory: "/data", PeerListenAddress: address, Peers: peers,
			TicketKeys: [][]byte{[]byte("key")}, EpochInterval: 1000 * time.Hour, TicketLifetime: time.Minute, Grouping: config,
			FS: vfs.NewMem(), Network: c.network.GetHost(fmt.Sprintf("host%d", id)), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		}
	}
	return c
}

// configureNode changes the options of the node's next start.
func (c *testCluster) configureNode(id uint64, configure func(*Options)) {
	options := c.options[id]
	configure(&options)
	c.options[id] = options
}

func (c *testCluster) configureNodes(configure func(*Options)) {
	for id := range c.options {
		c.configureNode(id, configure)
	}
}

func (c *testCluster) formatNodes() {
	for _, options := range c.options {
		require.NoError(c, Format(options))
	}
}

func (c *testCluster) startNodes() {
	for id := range c.options {
		c.startNode(id)
	}
	time.Sleep(startupDuration)
}

func (c *testCluster) stopNodes() {
	for id := range c.nodes {
		c.stopNode(id)
	}
}

func (c *testCluster) createTask(tensorName string) { c.createTaskWithStatistics(tensorName, nil) }

func (c *testCluster) createTaskWithStatistics(tensorName string, statistics map[string]api.Statistic) {
	body, err := client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{tensorName: make([]float32, testParameterCount)},
		Options:    api.TaskOptions{SignatureSize: testSignatureSize, Statistics: statistics},
	})
	require.NoError(c, err)
	c.task, _, err = c.nodes[1].CreateTask(c.ctx, c.taskName, body, api.WithAudit)
	require.NoError(c, err)
}

func (c *testCluster) expectCode(err error, expected api.Code) {
	c.Helper()
	if !client.HasCode(err, expected) {
		c.Fatalf("got error %v, expected code %s", err, expected)
	}
}

func (c *testCluster) startNode(id uint64) {
	node, err := Start(c.options[id])
	require.NoError(c, err)
	c.nodes[id] = node
}

func (c *testCluster) stopNode(id uint64) {
	require.NoError(c, c.nodes[id].Close())
	delete(c.nodes, id)
}

func (c *testCluster) getCoordinator(id uint64) *coordinator.Coordinator {
	return c.nodes[id].findLocalTask(c.taskName).coordinator
}

// encodeBody returns the signature of a community, and with marker >= 0 a delta of 1 at that parameter.
// The signatures of communities 0 and 1 are opposite, so no random seed is nearest to both.
func encodeBody(community, marker int) []byte {
	var builder tensor.Builder
	signature := make([]float32, testSignatureSize)
	signature[community/2] = float32(1 - 2*(community%2))
	builder.AddFloats(api.SignatureTensor, []int{testSignatureSize}, signature, tensor.F32)
	if marker >= 0 {
		delta := make([]float32, testParameterCount)
		delta[marker] = 1
		builder.AddFloats("w", []int{testParameterCount}, delta, tensor.F32)
	}
	return builder.Encode()
}

// prepareUpload checks in a client that is named after marker, and returns its first upload.
func (c *testCluster) prepareUpload(nodeID uint64, community, marker int) api.UploadRequest {
	c.Helper()
	clientID := fmt.Sprint("client", marker)
	reply, err := c.getCoordinator(nodeID).CheckIn(c.ctx, api.CheckInRequest{
		ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(community, -1),
	})
	require.NoError(c, err)
	return api.UploadRequest{ClientID: clientID, Sequence: 1, Ticket: reply.Ticket, ExampleCount: 1, Body: encodeBody(community, marker)}
}

func (c *testCluster) sendUpload(nodeID uint64, request api.UploadRequest) api.Receipt {
	c.Helper()
	receipt, err := c.getCoordinator(nodeID).Upload(c.ctx, request)
	require.NoError(c, err)
	return receipt
}

func (c *testCluster) contributeUpdate(nodeID uint64, community, marker int) api.Receipt {
	c.Helper()
	return c.sendUpload(nodeID, c.prepareUpload(nodeID, community, marker))
}

func (c *testCluster) flushEpoch(nodeID uint64) {
	c.Helper()
	_, err := c.getCoordinator(nodeID).Flush(c.ctx, api.FlushRequest{})
	require.NoError(c, err)
}

func (c *testCluster) applyOperation(operation api.Operation) api.Event {
	c.Helper()
	event, err := c.getCoordinator(1).Operate(c.ctx, operation)
	require.NoError(c, err)
	return event
}

func (c *testCluster) decodeModel(model api.Model, err error) []float32 {
	c.Helper()
	require.NoError(c, err)
	parameters, err := client.DecodeParameters(c.task, model.Body)
	require.NoError(c, err)
	return parameters["w"]
}

func (c *testCluster) readServedModel(group uint64) []float32 {
	c.Helper()
	return c.decodeModel(c.getCoordinator(2).GetGroupModel(c.ctx, group, api.EncodingF32))
}

func (c *testCluster) readWorkingModel(group uint64) []float32 {
	c.Helper()
	return c.decodeModel(c.getCoordinator(2).GetWorkingModel(c.ctx, group))
}

func (c *testCluster) tryFlush(request api.FlushRequest) error {
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	_, err := c.getCoordinator(1).Flush(ctx, request)
	return err
}

func (c *testCluster) tryOperation(operation api.Operation) error {
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	_, err := c.getCoordinator(1).Operate(ctx, operation)
	return err
}

// listNodes returns the leader and the two followers.
func (c *smallDiskCluster) listNodes() (leader, first, second uint64) {
	leader = c.getCoordinator(1).GetStatus().LeaderID
	return leader, leader%testNodeCount + 1, (leader+1)%testNodeCount + 1
}

// findLiveGroup returns the zero value if id is not live.
func (c *testCluster) findLiveGroup(id uint64) api.Group {
	for _, group := range require.Value(c.getCoordinator(3).ListGroups(c.ctx)).Groups {
		if group.ID == id {
			return group
		}
	}
	return api.Group{}
}
