package faulttest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/serve/node"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/verify"
)

const (
	dataDirectory   = "/data"
	recoveryTimeout = 40 * time.Second
)

func formatHost(nodeID uint64) string { return fmt.Sprintf("node-%d", nodeID) }

// formatHTTPAddress returns a loopback address, since a node without authentication refuses any other Host.
func formatHTTPAddress(nodeID uint64) string { return fmt.Sprintf("127.0.0.%d:80", nodeID) }

// machine is what outlasts a node's processes.
type machine struct {
	cluster     *cluster
	nodeID      uint64
	peerAddress string
	// isCopy gives the machine another host and HTTP address than its node's.
	isCopy bool
	logger *slog.Logger
	random *rand.Rand
	// disk is replaced at each power loss.
	disk          *vfs.MemFS
	diskCondition atomic.Int32
	diskBytes     atomic.Int64
	clockOffset   atomic.Int64
	process       atomic.Pointer[process]
}

// getHostNumber is the argument of formatHost and formatHTTPAddress.
func (m *machine) getHostNumber() uint64 {
	const firstCopyNumber = 200
	if m.isCopy {
		return firstCopyNumber + m.nodeID
	}
	return m.nodeID
}

func (m *machine) buildOptions() node.Options {
	peers := map[uint64]string{m.nodeID: m.peerAddress}
	for _, founder := range m.cluster.founders {
		peers[founder.nodeID] = founder.peerAddress
	}
	return node.Options{
		ClusterID: "faulttest", NodeID: m.nodeID, DataDirectory: dataDirectory, PeerListenAddress: m.peerAddress, Peers: peers,
		TicketKeys: [][]byte{[]byte(strings.Repeat("k", 32))}, Grouping: m.cluster.grouping, FS: m.disk, Logger: m.logger,
		Now: func() time.Time { return time.Now().Add(time.Duration(m.clockOffset.Load())) }, StepBytes: m.cluster.stepBytes,
		MemoryBytes: m.cluster.memoryBytes,
	}
}

// cluster implements verify.Cluster inside a synctest bubble.
type cluster struct {
	seed                      uint64
	parameterCount, stepBytes int
	grouping                  grouping.Config
	memoryBytes               int64
	// fullEpochCount is the result of checkSeals.
	fullEpochCount int
	sealRecorder   sealRecorder
	logger         *slog.Logger
	network        *memnet.Network
	founders       []*machine
	lastPeerPort   int
	// machines is keyed by node ID. Only the test's goroutine adds to it.
	machines map[uint64]*machine
	// stepObserver, if set, is called before each step.
	stepObserver atomic.Pointer[func(step)]

	httpTransport *http.Transport
	admin         *client.Admin
	run           *verify.Run
	injector      *verify.Injector
}

// startNodes starts nodeCount nodes without a task.
func startNodes(t *testing.T, nodeCount int, seed uint64, configure ...func(*cluster)) *cluster {
	logFile, err := os.Create(filepath.Join(t.ArtifactDir(), "nodes.log"))
	require.NoError(t, err)
	c := &cluster{
		seed: seed, logger: slog.New(slog.NewTextHandler(logFile, nil)), network: memnet.New(seed), machines: map[uint64]*machine{},
		grouping: grouping.DefaultConfig(), parameterCount: *scheduleParameterCount,
		sealRecorder: sealRecorder{seals: map[uint64]sealRecord{}},
	}
	for _, apply := range configure {
		apply(c)
	}
	c.network.SetDelay(100*time.Microsecond, 2*time.Millisecond)
	c.httpTransport = &http.Transport{MaxIdleConnsPerHost: 16, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return c.network.GetHost("client").Dial(ctx, address)
	}}
	t.Cleanup(func() {
		c.network.Heal()
		for nodeID := range c.machines {
			c.stopMachine(nodeID)
		}
		c.httpTransport.CloseIdleConnections()
		// A bubble must not end with goroutines that wait for a timer.
		time.Sleep(time.Hour)
		logFile.Close()
	})
	for range nodeCount {
		c.founders = append(c.founders, c.addMachine())
	}
	for _, founder := range c.founders {
		require.NoError(t, node.Format(founder.buildOptions()))
		require.NoError(t, founder.startProcess())
	}
	return c
}

// startCluster starts nodeCount nodes and the load of options, which needs only a seed, a rate and durations.
func startCluster(t *testing.T, nodeCount int, options verify.Options, configure ...func(*cluster)) *cluster {
	options.ParameterCount, options.SignatureSize = cmp.Or(options.ParameterCount, *scheduleParameterCount), 256
	configure = slices.Insert(configure, 0, func(c *cluster) { c.parameterCount = options.ParameterCount })
	c := startNodes(t, nodeCount, options.Seed, configure...)
	for _, founder := range c.founders {
		options.Endpoints = append(options.Endpoints, "http://"+formatHTTPAddress(founder.nodeID))
	}
	options.HTTPClient, options.RecoveryTimeout = &http.Client{Transport: c.httpTransport}, recoveryTimeout
	options.Encoding = cmp.Or(options.Encoding, []api.Encoding{api.EncodingF32, api.EncodingI8}[options.Seed%2])
	var err error
	c.admin, err = client.NewAdmin(client.Options{Endpoints: options.Endpoints, HTTPClient: options.HTTPClient}, "")
	require.NoError(t, err)
	c.run, err = verify.Start(t.Context(), options)
	require.NoError(t, err)
	c.injector = verify.NewInjector(c.run, c)
	return c
}

// checkSchedule is checkHistory, and also fails the test if a check other than optionalChecks has no observation.
// A schedule that the flags shorten or restrict need not have any.
func (c *cluster) checkSchedule(t *testing.T, optionalChecks ...string) *verify.Report {
	t.Helper()
	report, isComplete := c.checkHistory(t), *faultNames == "" && *loadDuration >= defaultLoadDuration
	// A private task accepts few updates of each client, so that most communities never settle.
	if len(report.FinalStatuses) > 0 && report.FinalStatuses[0].Privacy != nil {
		optionalChecks = append(slices.Clip(optionalChecks), verify.CheckCommunities)
	}
	for _, check := range report.Checks {
		if isComplete && check.ObservationCount == 0 && !slices.Contains(optionalChecks, check.Name) {
			t.Errorf("the check %s has no observation", check.Name)
		}
	}
	return report
}

// checkHistory ends the load, and fails the test if a checker finds a violation.
func (c *cluster) checkHistory(t *testing.T) *verify.Report {
	t.Helper()
	report := c.run.Finish()
	var summary strings.Builder
	require.NoError(t, report.WriteSummary(&summary))
	if t.Log(summary.String()); !report.Passed {
		t.Errorf("seed %d failed after the faults %+v", c.seed, report.Faults)
		for _, event := range report.Events {
			t.Logf("version %d: %s of group %d, successor %d, child %d: %s",
				event.Version, event.Type, event.Group, event.Successor, event.Child, event.Evidence)
		}
	}
	c.fullEpochCount = c.sealRecorder.checkSeals(t)
	return report
}

// allocatePeerAddress returns a new address on the simulated network. Without TLS it must look like a loopback address.
func (c *cluster) allocatePeerAddress() string {
	c.lastPeerPort++
	return fmt.Sprintf("127.0.0.1:%d", c.lastPeerPort)
}

func (c *cluster) addMachine() *machine {
	nodeID := uint64(len(c.machines) + 1)
	m := &machine{
		cluster: c, nodeID: nodeID, peerAddress: c.allocatePeerAddress(), logger: c.logger.With("node", nodeID),
		random: rand.New(rand.NewPCG(c.seed, nodeID)), disk: vfs.NewCrashableMem(),
	}
	c.machines[nodeID] = m
	return m
}

func (c *cluster) stopMachine(nodeID uint64) {
	if p := c.machines[nodeID].process.Load(); p != nil {
		p.cutPower()
		<-p.stopped
	}
}

// Kill is a power loss. It takes no simulated time, so consecutive calls hit their nodes at once.
func (c *cluster) Kill(nodeID uint64) error {
	c.machines[nodeID].process.Load().cutPower()
	return nil
}

func (c *cluster) Terminate(nodeID uint64) error {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	defer c.stopMachine(nodeID)
	if !c.IsRunning(nodeID) {
		return nil
	}
	return c.machines[nodeID].process.Load().node.Drain(ctx)
}

// Pause holds all of the node's traffic. Its timers keep running, unlike those of a stopped process.
func (c *cluster) Pause(nodeID uint64) error {
	c.network.Isolate(formatHost(nodeID))
	return nil
}

func (c *cluster) Resume(uint64) error {
	c.network.Heal()
	return nil
}

func (c *cluster) Restart(nodeID uint64) error {
	c.stopMachine(nodeID)
	return c.machines[nodeID].startProcess()
}

func (c *cluster) IsRunning(nodeID uint64) bool {
	return c.machines[nodeID].process.Load().hasPower.Load()
}

func (c *cluster) GetDataDirectory(nodeID uint64) (vfs.FS, string) {
	return c.machines[nodeID].disk, dataDirectory
}

func (m *machine) startAsMember() (api.Member, error) {
	return api.Member{NodeID: m.nodeID, PeerAddress: m.peerAddress}, m.startProcess()
}

func (c *cluster) StartNewNode() (api.Member, error) { return c.addMachine().startAsMember() }

func (c *cluster) ReplaceNode(nodeID uint64) (api.Member, error) {
	m := c.machines[nodeID]
	c.stopMachine(nodeID)
	m.disk, m.peerAddress = vfs.NewCrashableMem(), c.allocatePeerAddress()
	return m.startAsMember()
}

func (c *cluster) StartCopy(nodeID uint64) (stop func() error, _ error) {
	duplicate := &machine{
		cluster: c, nodeID: nodeID, peerAddress: c.allocatePeerAddress(), isCopy: true, logger: c.logger.With("copy", nodeID),
		random: rand.New(rand.NewPCG(c.seed, nodeID)), disk: c.machines[nodeID].disk.CrashClone(vfs.CrashCloneCfg{}),
	}
	return func() error {
		p := duplicate.process.Load()
		p.cutPower()
		<-p.stopped
		return nil
	}, duplicate.startProcess()
}
