package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// The node believes no address from a caller, so it refuses its peers until one of its own addresses answers.
func TestEmptyNodeRejoinsWithTLSOnceOneConfiguredAddressIsCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, configs := newCluster(t, testNodeCount), storetest.GenerateTLSConfigs(t, testNodeCount)
		c.configureNodes(func(options *Options) { options.PeerTLS = configs[options.NodeID] })
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.stopNode(3)
		options := c.options[3]
		options.FS, options.Peers = vfs.NewMem(), map[uint64]string{1: "former1:1", 2: "former2:1", 3: options.PeerListenAddress}
		c.options[3] = options
		c.startNode(3)
		time.Sleep(time.Minute)
		c.expectCode(c.nodes[3].CheckReady(), api.CodeUnavailable)
		c.stopNode(3)
		options.Peers[2] = c.options[2].PeerListenAddress
		c.startNode(3)
		time.Sleep(time.Minute)
		c.contributeUpdate(3, 0, 0)
	})
}
