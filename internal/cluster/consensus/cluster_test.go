package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

const (
	testClusterID   = "test"
	testDirectory   = "consensus"
	votersKey       = "~voters"
	announcementKey = "~announced"
	// waitTimeout is in synctest's virtual time.
	waitTimeout = time.Minute

	electionTimeout   = transport.DefaultElectionTimeout
	heartbeatInterval = electionTimeout * heartbeatTicks / electionTicks
	recoveryGrace     = 5 * time.Second
)

// testMachine applies "key=value" and returns whether the key was new.
type testMachine struct {
	onCommit atomic.Pointer[func()]
	isFaulty atomic.Bool // writes wrong values
}

func (m *testMachine) Load(kv.Reader) error { return nil }

func (m *testMachine) Commit() {
	if onCommit := m.onCommit.Load(); onCommit != nil {
		(*onCommit)()
	}
}

func (m *testMachine) Apply(store kv.Store, command []byte) (any, error) {
	key, value, isValid := bytes.Cut(command, []byte("="))
	if !isValid {
		return nil, errors.New("command lacks '='")
	}
	if m.isFaulty.Load() {
		value = []byte("wrong")
	}
	previous, err := store.Get(key)
	store.Set(key, value)
	return previous == nil, err
}

func (m *testMachine) ApplyVoters(store kv.Store, voters []uint64) error {
	store.Set([]byte(votersKey), fmt.Append(nil, voters))
	return nil
}

func (m *testMachine) ApplyAnnouncement(store kv.Store, isAnnounced bool) error {
	store.Set([]byte(announcementKey), fmt.Append(nil, isAnnounced))
	return nil
}

// testNode is one machine. Its disk outlives its replica.
type testNode struct {
	*Replica
	address   string
	disk      *vfs.MemFS
	transport *transport.Transport
	machine   *testMachine
	// trustedIncarnation is passed to every start.
	trustedIncarnation string
	// diskFault, if set, decides the result of each disk operation.
	diskFault atomic.Pointer[func(errorfs.Op) error]
}

type testCluster struct {
	t         *testing.T
	random    *rand.Rand
	network   *memnet.Network
	nodes     map[uint64]*testNode
	configure func(*Options)
	// electionTimeout applies to later starts. Zero is the default.
	electionTimeout time.Duration

	mutex        sync.Mutex // guards the fields below
	running      map[uint64]*Replica
	acknowledged []string
	lastKey      int
}

// runClusterTest runs test in virtual time on a started cluster of nodeCount voters.
func runClusterTest(t *testing.T, nodeCount int, seed uint64, configure func(*Options), test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), network: memnet.New(seed), configure: configure,
			nodes: map[uint64]*testNode{}, running: map[uint64]*Replica{},
		}
		c.network.SetDelay(500*time.Microsecond, 2*time.Millisecond)
		defer func() { c.crashNodes(c.listRunning()...) }()
		var members []Member
		for nodeID := uint64(1); nodeID <= uint64(nodeCount); nodeID++ {
			members = append(members, Member{NodeID: nodeID, PeerAddress: c.addMachine(nodeID, fmt.Sprint("node", nodeID))})
		}
		for nodeID, node := range c.nodes {
			require.NoError(t, Format(node.disk, testDirectory, testClusterID, nodeID, members))
			c.startNodes(nodeID)
		}
		c.waitForConvergence()
		test(t, c)
	})
}

// addMachine gives nodeID a new machine with an empty disk, and returns address.
func (c *testCluster) addMachine(nodeID uint64, address string) string {
	c.nodes[nodeID] = &testNode{address: address, disk: vfs.NewCrashableMem()}
	return address
}

func (c *testCluster) startNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		node := c.nodes[nodeID]
		c.startMachine(nodeID, node)
		c.mutex.Lock()
		c.running[nodeID] = node.Replica
		c.mutex.Unlock()
	}
}

func (c *testCluster) startMachine(nodeID uint64, node *testNode) {
	c.openMachine(nodeID, node)
	node.Start()
}

func (c *testCluster) openMachine(nodeID uint64, node *testNode) {
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("ACFL_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", nodeID)
	}
	var err error
	node.transport, err = transport.New(transport.Options{
		ClusterID: testClusterID, NodeID: nodeID, ListenAddress: node.address, Network: c.network.GetHost(node.address), Logger: logger,
		ElectionTimeout: c.electionTimeout,
	})
	require.NoError(c.t, err)
	node.machine = &testMachine{}
	options := Options{
		Directory: testDirectory, ClusterID: testClusterID, NodeID: nodeID, Peers: map[uint64]string{},
		Transport: node.transport, StateMachine: node.machine, Logger: logger, TrustedIncarnation: node.trustedIncarnation,
		FS: errorfs.Wrap(storetest.CloneSafeFS{MemFS: node.disk}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if fault := node.diskFault.Load(); fault != nil {
				return (*fault)(operation)
			}
			return nil
		})),
	}
	for peerID, peer := range c.nodes {
		options.Peers[peerID] = peer.address
	}
	if c.configure != nil {
		c.configure(&options)
	}
	node.Replica, err = Open(options)
	require.NoError(c.t, err)
	require.NoError(c.t, node.transport.Start())
}

// copyDisk returns the disk as a power loss would leave it now.
func (c *testCluster) copyDisk(nodeID uint64) *vfs.MemFS {
	random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
	return c.nodes[nodeID].disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: c.random.IntN(101), RNG: random})
}

// crashNodes cuts the power of nodeIDs at one instant.
func (c *testCluster) crashNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		c.mutex.Lock()
		delete(c.running, nodeID)
		c.mutex.Unlock()
		require.NoError(c.t, c.nodes[nodeID].transport.Close())
	}
	for _, nodeID := range nodeIDs {
		disk := c.copyDisk(nodeID)
		require.NoError(c.t, c.nodes[nodeID].Close())
		c.nodes[nodeID].disk = disk
	}
}

// restartTrustingDisks restarts each of nodeIDs, which must be waiting for a peer, with the flag that its alarm names.
func (c *testCluster) restartTrustingDisks(nodeIDs ...uint64) {
	c.t.Helper()
	const flagPrefix = "--trust-disk="
	for _, nodeID := range nodeIDs {
		c.waitForAlarm(nodeID, flagPrefix)
		for _, alarm := range c.nodes[nodeID].GetStatus().Alarms {
			if _, value, isFound := strings.Cut(alarm, flagPrefix); isFound {
				c.nodes[nodeID].trustedIncarnation = value
			}
		}
		c.crashNodes(nodeID)
		c.startNodes(nodeID)
	}
}

func (c *testCluster) wipeNodes(nodeIDs ...uint64) {
	c.crashNodes(nodeIDs...)
	for _, nodeID := range nodeIDs {
		c.nodes[nodeID].disk = vfs.NewCrashableMem()
	}
	c.startNodes(nodeIDs...)
}

func (c *testCluster) listRunning() []uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.running))
}

func (c *testCluster) listAddresses(nodeIDs ...uint64) (addresses []string) {
	for _, nodeID := range nodeIDs {
		addresses = append(addresses, c.nodes[nodeID].address)
	}
	return addresses
}

func (c *testCluster) waitUntil(description string, isTrue func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isTrue(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, nodeID := range c.listRunning() {
				c.t.Logf("node %d: %+v", nodeID, c.nodes[nodeID].GetStatus())
			}
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (c *testCluster) waitForState(nodeID uint64, state string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node %d is %s", nodeID, state), func() bool { return c.nodes[nodeID].GetStatus().State == state })
}

// findRoles waits for a leader, and returns it and the other running nodes.
func (c *testCluster) findRoles() (leader uint64, followers []uint64) {
	c.t.Helper()
	c.waitUntil("a node leads", func() bool {
		followers = c.listRunning()
		index := slices.IndexFunc(followers, func(nodeID uint64) bool { return c.nodes[nodeID].view.Load().leadership != nil })
		if index >= 0 {
			leader = followers[index]
			followers = slices.Delete(followers, index, index+1)
		}
		return index >= 0
	})
	return leader, followers
}

// waitForConvergence waits until all running nodes vote and have one state,
// and checks that it holds every acknowledged key.
func (c *testCluster) waitForConvergence() {
	c.t.Helper()
	c.waitUntil("the running nodes converge", func() bool {
		first := c.nodes[c.listRunning()[0]].view.Load()
		return first.leaderNodeID != 0 && !first.membership.IsJoint() && !slices.ContainsFunc(c.listRunning(), func(nodeID uint64) bool {
			status, expected := c.nodes[nodeID].GetStatus(), c.nodes[first.leaderNodeID].GetStatus()
			return status.State != StateServing || status.LeaderID != first.leaderNodeID || expected.AppliedIndex <= bootstrapIndex ||
				status.AppliedIndex != expected.AppliedIndex || status.StateHash != expected.StateHash
		})
	})
	for _, nodeID := range c.listRunning() {
		require.NoError(c.t, c.nodes[nodeID].WaitForRead(c.newContext(waitTimeout)))
		for _, key := range c.listAcknowledged() {
			if value, err := c.nodes[nodeID].Get([]byte(key)); err != nil || !bytes.Equal(value, formatValue(key)) {
				c.t.Fatalf("node %d has %q (error %v) for acknowledged key %s", nodeID, value, err, key)
			}
		}
	}
}

func (c *testCluster) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) listAcknowledged() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clip(c.acknowledged)
}

func formatValue(key string) []byte { return bytes.Repeat([]byte(key), 8) }

// tryWrite proposes a new key, and records it if it is acknowledged.
func (c *testCluster) tryWrite(replica *Replica, timeout time.Duration) error {
	c.mutex.Lock()
	c.lastKey++
	key := fmt.Sprintf("key%06d", c.lastKey)
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err := replica.Propose(ctx, append([]byte(key+"="), formatValue(key)...))
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.acknowledged = append(c.acknowledged, key)
	}
	return err
}

func (c *testCluster) writeKeys(nodeID uint64, keyCount int) {
	c.t.Helper()
	for range keyCount {
		require.NoError(c.t, c.tryWrite(c.nodes[nodeID].Replica, waitTimeout))
	}
}

// startLoad writes through random nodes, and checks that reads through random
// nodes see the latest acknowledged key, until the returned function is called.
func (c *testCluster) startLoad(clientCount int, interval time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for range clientCount {
		random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
		drawReplica := func() *Replica {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c.running[1+random.Uint64N(uint64(len(c.running)+1))]
		}
		clients.Go(func() {
			for syncutil.Sleep(ctx, interval) {
				if replica := drawReplica(); replica != nil {
					_ = c.tryWrite(replica, time.Second)
				}
				if replica := drawReplica(); replica != nil {
					c.checkRead(ctx, replica)
				}
			}
		})
	}
	stop = func() {
		cancel()
		clients.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

func (c *testCluster) checkRead(ctx context.Context, replica *Replica) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	acknowledged := c.listAcknowledged()
	if len(acknowledged) == 0 || replica.WaitForRead(ctx) != nil {
		return
	}
	key := acknowledged[len(acknowledged)-1]
	if value, err := replica.Get([]byte(key)); err == nil && value == nil {
		c.t.Errorf("stale read: node %d lacks acknowledged key %s after WaitForRead", replica.options.NodeID, key)
	}
}

func (n *testNode) getRaftID() uint64 { return n.view.Load().session.raftID }

func (n *testNode) countDiscards() float64 { return testutil.ToFloat64(n.metrics.discardedStores) }

func useSmallLog(options *Options) { options.LogRetentionBytes = 8 << 10 }
