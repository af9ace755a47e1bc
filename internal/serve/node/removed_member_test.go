package node

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

func TestRemovedMemberCanNeitherReadNorChangeData(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		require.NoError(c, c.getCoordinator(1).RemoveMember(c.ctx, 3))
		c.stopNode(3)
		options := c.options[3]
		removed := require.Value(transport.New(transport.Options{ClusterID: options.ClusterID, NodeID: 3, ListenAddress: options.PeerListenAddress, Network: options.Network}))
		defer removed.Close()
		removed.SetPeers(options.Peers)
		require.NoError(c, removed.Start())
		time.Sleep(5 * time.Second)

		for _, method := range []transport.Method{methodGetTaskList, methodEnsureBlobs, {Name: "consensus.v1.snapshot", Bulk: true}} {
			_, err := removed.Call(c.ctx, 1, method, nil)
			require.ErrorContains(c, err, "node 3 is not a member")
		}
		request, reply := &wire.ChangeRequest{Type: wire.ChangeRequest_ADD, NodeId: 3, PeerAddress: options.PeerListenAddress}, &wire.ChangeReply{}
		leaderID := c.nodes[1].ledger.Replica.GetStatus().LeaderID
		require.NoError(c, transport.CallProto(c.ctx, removed, leaderID, transport.Method{Name: "consensus.v1.change"}, request, reply))
		require.True(c, reply.Rejection == "node 3 is not a member", "the rejection is %q", reply.Rejection)

		c.expectHeartbeatOfNode3Ignored(removed)
	})
}

func (c *testCluster) expectHeartbeatOfNode3Ignored(removed *transport.Transport) {
	const forgedTerm = 1000
	probe := &wire.ProbeReply{}
	require.NoError(c, transport.CallProto(c.ctx, removed, 1, transport.Method{Name: "consensus.v1.probe"}, &wire.ProbeRequest{}, probe))
	message := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(3<<40 | 1)), To: &probe.RaftId, Term: new(uint64(forgedTerm))}
	envelope := &wire.Envelope{IncarnationNumber: math.MaxUint64, Messages: [][]byte{require.Value(proto.Marshal(message))}}
	removed.Send(1, transport.Method{Name: "consensus.v1.raft"}, require.Value(proto.Marshal(envelope)))
	time.Sleep(5 * time.Second)
	term := c.nodes[1].ledger.Replica.GetStatus().Term
	require.True(c, term < forgedTerm, "the term is %d, expected the removed node's heartbeat to be ignored", term)
}

// A certificate names a node ID, which a replacement keeps.
func TestReplacedMachineCannotReadData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, configs := newCluster(t, testNodeCount), storetest.GenerateTLSConfigs(t, testNodeCount)
		for id, options := range c.options {
			options.PeerTLS = configs[id]
			c.options[id] = options
		}
		former, replacement := c.options[3], c.options[3]
		replacement.FS, replacement.Network, replacement.PeerListenAddress = vfs.NewMem(), c.network.GetHost("spare"), "spare:1"
		replacement.PeerTLS = storetest.GenerateTLSConfig(t, configs[1].RootCAs, 3)
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.stopNode(3)
		probeMethod := transport.Method{Name: "consensus.v1.probe"}
		countMethod := transport.Method{Name: "count"}
		var handlerCount atomic.Int32
		countCall := func(context.Context, uint64, []byte) ([]byte, error) {
			handlerCount.Add(1)
			return nil, nil
		}
		c.nodes[1].transport.Handle(countMethod, countCall)
		refusedMethods := []transport.Method{countMethod, methodGetTaskList, {Name: "consensus.v1.change"}, {Name: "consensus.v1.snapshot", Bulk: true}}
		replaced := require.Value(transport.New(transport.Options{
			ClusterID: former.ClusterID, NodeID: 3, ListenAddress: former.PeerListenAddress, Network: former.Network, TLS: former.PeerTLS,
			// The replaced machine sends every method even to a node that refuses its control connection.
			DiscoveryMethods: append([]transport.Method{probeMethod, {Name: "consensus.v1.raft"}}, refusedMethods...),
		}))
		defer replaced.Close()
		replaced.SetPeers(former.Peers)
		require.NoError(c, replaced.Start())
		c.options[3] = replacement
		c.startNode(3)
		time.Sleep(startupDuration)
		require.Value(replaced.Call(c.ctx, 1, methodGetTaskList, nil))
		require.NoError(c, c.getCoordinator(1).ReplaceMember(c.ctx, api.Member{NodeID: 3, PeerAddress: replacement.PeerListenAddress}))

		openConnection := func() {
			_, _ = replaced.Call(c.ctx, 1, probeMethod) // This starts a dial if node 1 has closed the connection.
			synctest.Wait()
			require.Value(replaced.Call(c.ctx, 1, probeMethod))
		}
		expectRefusals := func(expected string) {
			for _, method := range refusedMethods {
				openConnection()
				_, err := replaced.Call(c.ctx, 1, method, nil)
				require.ErrorContains(c, err, expected)
			}
			openConnection()
			c.expectHeartbeatOfNode3Ignored(replaced)
			require.True(c, handlerCount.Load() == 0, "%d handlers ran for the replaced machine, expected 0", handlerCount.Load())
		}
		expectRefusals("node 3 has another certificate")
		time.Sleep(startupDuration)
		require.NoError(c, c.nodes[1].probeMember(c.ctx, 3))
		c.contributeUpdate(3, 0, 0)
		expectRefusals("node 3 has another certificate")

		// Node 1 restarts with the former address in its configuration, and has seen no certificate at the new one.
		c.stopNode(3)
		c.stopNode(1)
		c.startNode(1)
		c.nodes[1].transport.Handle(countMethod, countCall)
		time.Sleep(startupDuration)
		expectRefusals(transport.ErrUnreachable.Error())
	})
}
