package node

import (
	"math"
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
		removed := require.Value(transport.New(transport.Options{
			ClusterID: options.ClusterID, NodeID: 3, ListenAddress: options.PeerListenAddress, Network: options.Network,
		}))
		defer removed.Close()
		removed.SetPeers(options.Peers)
		require.NoError(c, removed.Start())
		time.Sleep(5 * time.Second)

		c.expectAllMethodsRefused(removed, "node 3 is not a member")
	})
}

// expectAllMethodsRefused checks that node 1 serves no call and no Raft message of caller, which has node ID 3.
func (c *testCluster) expectAllMethodsRefused(caller *transport.Transport, expected string) {
	const forgedTerm = 1000
	for _, method := range []transport.Method{
		methodGetTaskList, methodEnsureBlobs, {Name: "consensus.v1.poll"}, {Name: "consensus.v1.change"}, {
			Name: "consensus.v1.snapshot", Bulk: true,
		},
	} {
		_, err := caller.Call(c.ctx, 1, method, nil)
		require.ErrorIs(c, err, transport.ErrUnreachable)
		require.ErrorContains(c, err, expected)
	}
	message := &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(3<<40 | 1)), To: new(uint64(1<<40 | 1)), Term: new(uint64(forgedTerm)),
	}
	envelope := &wire.Envelope{IncarnationNumber: math.MaxUint64, Messages: [][]byte{require.Value(proto.Marshal(message))}}
	caller.Send(1, transport.Method{Name: "consensus.v1.raft"}, require.Value(proto.Marshal(envelope)))
	time.Sleep(5 * time.Second)
	term := c.nodes[1].ledger.Replica.GetStatus().Term
	require.True(c, term < forgedTerm, "the term is %d, expected the heartbeat of node 3 to be ignored", term)
}

// A certificate names a node ID, which a replacement keeps.
func TestReplacedMachineCannotReadData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, configs := newCluster(t, testNodeCount), storetest.GenerateTLSConfigs(t, testNodeCount)
		c.configureNodes(func(options *Options) { options.PeerTLS = configs[options.NodeID] })
		former, replacement := c.options[3], c.options[3]
		replacement.FS, replacement.Network, replacement.PeerListenAddress = vfs.NewMem(), c.network.GetHost("spare"), "spare:1"
		replacement.PeerTLS = storetest.GenerateTLSConfig(t, configs[1].RootCAs, 3)
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.stopNode(3)
		replaced := require.Value(transport.New(transport.Options{
			ClusterID: former.ClusterID, NodeID: 3, ListenAddress: former.PeerListenAddress, Network: former.Network, TLS: former.PeerTLS,
		}))
		defer replaced.Close()
		replaced.SetPeers(former.Peers)
		require.NoError(c, replaced.Start())
		c.options[3] = replacement
		c.startNode(3)
		time.Sleep(startupDuration)
		require.Value(replaced.Call(c.ctx, 1, methodGetTaskList, nil))
		require.NoError(c, c.getCoordinator(1).ReplaceMember(c.ctx, api.Member{NodeID: 3, PeerAddress: replacement.PeerListenAddress}))

		time.Sleep(time.Second)
		c.expectAllMethodsRefused(replaced, "another process runs node 3")
		time.Sleep(startupDuration)
		require.NoError(c, c.nodes[1].probeMember(c.ctx, &api.Member{NodeID: 3}))
		c.contributeUpdate(3, 0, 0)
		c.expectAllMethodsRefused(replaced, "another process runs node 3")

		// Node 1 restarts with the former address in its configuration, and has seen no process at the new one.
		c.stopNode(3)
		c.stopNode(1)
		c.startNode(1)
		time.Sleep(startupDuration)
		c.expectAllMethodsRefused(replaced, "cannot reach node 3 at its registered address")
	})
}
