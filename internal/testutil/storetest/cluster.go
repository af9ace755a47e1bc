package storetest

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
)

// detectionTime is enough for every transport to notice a change of reachability.
const detectionTime = 1500 * time.Millisecond

// Node is one member of a Cluster.
type Node[Store io.Closer] struct {
	ID        uint64
	Disk      *Disk
	Transport *transport.Transport
	Store     Store
}

// Cluster is a set of nodes on an in-memory network, each with one store.
type Cluster[Store io.Closer] struct {
	Network *memnet.Network
	Voters  []uint64
	Nodes   map[uint64]*Node[Store]

	t         testing.TB
	openStore func(*Node[Store]) (Store, error)
	addresses map[uint64]string
}

// FormatHost returns the memnet host name of a node.
func FormatHost(nodeID uint64) string {
	return fmt.Sprint("node", nodeID)
}

// StartCluster starts the nodes 1 to nodeCount, and stops them when the test ends.
func StartCluster[Store io.Closer](t testing.TB, nodeCount uint64, openStore func(*Node[Store]) (Store, error)) *Cluster[Store] {
	c := &Cluster[Store]{
		Network: memnet.New(1), Nodes: map[uint64]*Node[Store]{}, t: t, openStore: openStore, addresses: map[uint64]string{},
	}
	c.Network.SetDelay(time.Millisecond, time.Millisecond)
	for id := uint64(1); id <= nodeCount; id++ {
		c.Voters = append(c.Voters, id)
		c.Nodes[id] = &Node[Store]{ID: id, Disk: NewDisk()}
		c.addresses[id] = FormatHost(id)
	}
	c.StartNodes(c.Voters...)
	t.Cleanup(func() { c.CrashNodes(c.Voters...) })
	return c
}

// StartNodes starts stopped nodes on their disks, and waits until they are reachable.
func (c *Cluster[Store]) StartNodes(ids ...uint64) {
	for _, id := range ids {
		node := c.Nodes[id]
		var err error
		node.Transport, err = transport.New(transport.Options{
			ClusterID: "test", NodeID: id, ListenAddress: c.addresses[id], Network: c.Network.GetHost(FormatHost(id)),
		})
		if err == nil {
			node.Store, err = c.openStore(node)
		}
		if err == nil {
			node.Transport.SetPeers(c.addresses)
			err = node.Transport.Start()
		}
		if err != nil {
			c.t.Fatalf("start node %d: %v", id, err)
		}
	}
	time.Sleep(detectionTime)
}

// CrashNodes cuts the power of all the nodes at one instant, and waits until they are unreachable.
func (c *Cluster[Store]) CrashNodes(ids ...uint64) {
	for _, id := range ids {
		c.Nodes[id].Disk = c.Nodes[id].Disk.Crash(0, 0)
	}
	for _, id := range ids {
		_ = c.Nodes[id].Transport.Close()
		_ = c.Nodes[id].Store.Close()
	}
	time.Sleep(detectionTime)
}
