package consensus

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// The stubs answer polls and send none, like peers of release 0.3.0.
func TestStartingNodeFindsReplacedLegacyPeers(t *testing.T) {
	runClusterTest(t, 3, 64, nil, func(t *testing.T, c *testCluster) {
		stored := c.nodes[1].view.Load().membership
		c.crashNodes(1, 2, 3)
		var reported atomic.Pointer[wire.Membership]
		reported.Store(stored)
		for _, nodeID := range []uint64{2, 3} {
			address := c.addMachine(nodeID, fmt.Sprint("spare", nodeID))
			stub := require.Value(transport.New(transport.Options{
				ClusterID: testClusterID, NodeID: nodeID, ListenAddress: address, Network: c.network.GetHost(address),
			}))
			defer stub.Close()
			transport.HandleProto(stub, pollMethod, func(_ context.Context, _ uint64, request *wire.PollRequest) (*wire.PollReply, error) {
				return &wire.PollReply{RaftId: composeRaftID(nodeID, founderSuffix), Fence: request.Incarnation, Membership: reported.Load()}, nil
			})
			require.NoError(t, stub.Start())
		}
		c.startNodes(1)
		time.Sleep(4 * recoveryGrace)
		node := c.nodes[1]
		require.True(t, node.GetStatus().State == StateStarting && !node.transport.IsReachable(2), "node 1 uses an address that no membership has")

		newer := proto.CloneOf(stored)
		newer.Index += 100
		for _, member := range newer.Members {
			member.PeerAddress = c.nodes[member.NodeId].address
		}
		reported.Store(newer)
		time.Sleep(waitTimeout)
		require.True(xfail.Mark(t), node.GetStatus().State != StateStarting, "node 1 lacks the answers of its peers")
	})
}
