package node

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/testutil/require"
)

// resettingNetwork resets an inbound connection at each request for partial sums while isFaulty is set.
// That is the worst case of random resets: they fail an epoch's transfer, and no link probe.
type resettingNetwork struct {
	transport.Network
	isFaulty atomic.Bool
}

type resettingListener struct {
	net.Listener
	isFaulty *atomic.Bool
}

type resettingConnection struct {
	net.Conn
	isFaulty *atomic.Bool
}

func (n *resettingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return resettingListener{listener, &n.isFaulty}, err
}

func (l resettingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return resettingConnection{connection, l.isFaulty}, err
}

func (c resettingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.isFaulty.Load() && bytes.Contains(buffer[:byteCount], []byte("GetPartialSums")) {
		c.Close()
		return 0, syscall.ECONNRESET
	}
	return byteCount, err
}

func TestConnectionResetsOfOneFollowerDoNotStallPublication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, networks := newCluster(t, testNodeCount), map[uint64]*resettingNetwork{}
		c.configureNodes(func(options *Options) {
			networks[options.NodeID] = &resettingNetwork{Network: options.Network}
			options.Network = networks[options.NodeID]
		})
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		followerID := c.nodes[1].ledger.Replica.GetStatus().LeaderID%testNodeCount + 1
		for marker := range 16 {
			c.contributeUpdate(followerID, marker%8, marker)
		}
		networks[followerID].isFaulty.Store(true)
		ctx, cancel := context.WithTimeout(c.ctx, capacity.StallTimeout)
		defer cancel()
		_, err := c.getCoordinator(1).Flush(ctx, api.FlushRequest{})
		require.NoError(t, err)
		c.expectUpdateCounts(16, 16)
	})
}
