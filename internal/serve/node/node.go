// Package node assembles the components of one node. The HTTP listener is outside it.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/migration"
	"github.com/acfl/acfl/internal/migration/replay"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/coordinator"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/payload"
	"github.com/acfl/acfl/internal/storage/spool"
)

// The subdirectories of the data directory.
const (
	ledgerDirectory  = "ledger"
	payloadDirectory = "payloads"
	blobDirectory    = "blobs"
	sampleDirectory  = "samples"
	spoolDirectory   = "spool"
	// tasksDirectory has a directory NUMBER-NAME for each named task, with the four subdirectories above.
	tasksDirectory = "tasks"
)

// Options configure a node.
type Options struct {
	ClusterID         string
	NodeID            uint64
	Zone              string
	DataDirectory     string
	PeerListenAddress string
	// Peers holds the address of each node, this one included. Once the node has joined, the ledger's list applies.
	Peers map[uint64]string
	// PeerTLS is nil for plain connections.
	PeerTLS *tls.Config
	// ElectionTimeout is that of transport.Options, and TrustedIncarnation that of consensus.Options.
	ElectionTimeout    time.Duration
	TrustedIncarnation string
	// TicketKeys all verify tickets, and the first signs them.
	TicketKeys     [][]byte
	TicketLifetime time.Duration
	EpochInterval  time.Duration
	// MemoryBytes is the memory of the process. See getMemoryShareBytes.
	MemoryBytes int64
	// StepBytes is that of epoch.Options.
	StepBytes int
	// WholeCopies selects payload.Options.WholeCopies.
	WholeCopies bool
	// Grouping becomes the cluster's setting if this node creates the task.
	Grouping grouping.Config
	// MaxBufferedBytes and MaxSpooledBytes are those of config.Limits.
	MaxBufferedBytes, MaxSpooledBytes int64

	// The remaining fields may be nil. Tests replace the disk, the network and the wall clock.
	// DescribeAuthRules is auth.Verifier.DescribeRules. A node with a new disk serves only if a voter has the same rules.
	DescribeAuthRules func() map[string]string
	FS                vfs.FS
	Network           transport.Network
	Now               func() time.Time
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

func (o *Options) setDefaults() {
	o.TicketLifetime = cmp.Or(o.TicketLifetime, config.DefaultTicketLifetime)
	o.EpochInterval = cmp.Or(o.EpochInterval, config.DefaultEpochInterval)
	o.MemoryBytes = cmp.Or(o.MemoryBytes, config.DefaultMemoryBytes)
	o.MaxBufferedBytes = cmp.Or(o.MaxBufferedBytes, config.DefaultMaxBufferedBytes)
	o.MaxSpooledBytes = cmp.Or(o.MaxSpooledBytes, config.DefaultMaxSpooledBytes)
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.Network = cmp.Or[transport.Network](o.Network, transport.TCP{})
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.Registerer = cmp.Or[prometheus.Registerer](o.Registerer, prometheus.NewRegistry())
	if o.DescribeAuthRules == nil {
		o.DescribeAuthRules = func() map[string]string { return nil }
	}
	if o.Now == nil {
		o.Now = time.Now
	}
}

// getMemoryShareBytes is the limit of each of a node's four large users of memory: whole vectors, encoded models,
// payloads, and an epoch's sums and steps. The remaining third is for requests and the garbage collector.
func (o *Options) getMemoryShareBytes() int64 { return ComputeMemoryShareBytes(o.MemoryBytes) }

// ComputeMemoryShareBytes returns the size of each of those four for a limits.memory_bytes. It never falls as that grows.
func ComputeMemoryShareBytes(memoryBytes int64) int64 {
	// The executable, the ledger and the reviewer's samples take this much whatever the models are.
	const fixedBytes = 768 << 20
	return max(memoryBytes-fixedBytes, memoryBytes/4) / 6
}

func (o *Options) getPath(subdirectory string) string {
	return o.FS.PathJoin(o.DataDirectory, subdirectory)
}

// Format prepares the data directory of a founding member of the cluster that options.Peers lists.
func Format(options Options) error {
	options.setDefaults()
	var members []consensus.Member
	for _, nodeID := range slices.Sorted(maps.Keys(options.Peers)) {
		members = append(members, consensus.Member{NodeID: nodeID, PeerAddress: options.Peers[nodeID], Voter: true})
	}
	return consensus.Format(options.FS, options.getPath(ledgerDirectory), options.ClusterID, options.NodeID, members)
}

// Node is a running node. Its tasks share the transport, the consensus replica and the disk.
type Node struct {
	// Coordinator and ledger are those of the default task.
	Coordinator *coordinator.Coordinator
	ledger      *replicated.Ledger

	components
	options     Options
	transport   *transport.Transport
	disk        capacity.Disk
	vectors     *blob.Cache
	models      *catalog.BodyMemory
	payloads    *payload.Cache
	epochMemory *epoch.Memory
	taskSet     coordinator.TaskSet
	bodyMemory  *spool.Memory
	defaultTask *runningTask
	// namedTasks is replaced by the holder of reconciling, and never modified.
	namedTasks  atomic.Pointer[[]*runningTask]
	reconciling *semaphore.Weighted
	// deletedTaskNumbers keeps a ledger that lags from opening a removed task again. reconciling guards it.
	deletedTaskNumbers map[uint64]bool
	// repaired is closed by repairAfterStart.
	repaired chan struct{}
	// hasNewDisk is set before this process votes under a new Raft ID.
	hasNewDisk atomic.Bool
	// startTime is the monotonic time at which Start was called.
	startTime time.Time
}

// Start opens the data directory and joins the cluster in the background.
func Start(options Options) (*Node, error) {
	if len(options.TicketKeys) == 0 {
		return nil, errors.New("no ticket key is configured")
	}
	options.setDefaults()
	node := &Node{
		options: options, models: catalog.NewBodyMemory(options.getMemoryShareBytes()), reconciling: semaphore.NewWeighted(1),
		deletedTaskNumbers: map[uint64]bool{}, repaired: make(chan struct{}), startTime: time.Now(),
	}
	node.bodyMemory = spool.NewMemory(options.MaxBufferedBytes, ledger.MaxTaskCount, options.Registerer)
	node.vectors = blob.NewCache(options.getMemoryShareBytes())
	node.payloads = payload.NewCache(options.getMemoryShareBytes())
	node.epochMemory = epoch.NewMemory(options.getMemoryShareBytes())
	if err := node.startComponents(options); err != nil {
		return nil, errors.Join(err, node.Close())
	}
	return node, nil
}

func (n *Node) startComponents(o Options) (err error) {
	n.transport, err = transport.New(transport.Options{
		ClusterID: o.ClusterID, NodeID: o.NodeID, ListenAddress: o.PeerListenAddress,
		Network: o.Network, TLS: o.PeerTLS, ElectionTimeout: o.ElectionTimeout, Logger: o.Logger, Registerer: o.Registerer,
	})
	if err != nil {
		return err
	}
	// The ledger replaces this list, unless a full disk keeps it from opening.
	n.transport.SetPeers(o.Peers)
	// The ledger is opened first because it locks the data directory.
	n.ledger, err = replicated.Open(consensus.Options{
		FS: o.FS, Directory: o.getPath(ledgerDirectory), ClusterID: o.ClusterID, NodeID: o.NodeID, Peers: o.Peers,
		Transport: n.transport, Logger: o.Logger, Registerer: o.Registerer, TrustedIncarnation: o.TrustedIncarnation,
		PrepareToVote: n.prepareToVote, PrepareToReconfigure: n.prepareToReconfigure, CompleteRemoval: n.completeRemoval,
	}, &replay.Machine{}, n.selectFirstFormat)
	if err != nil {
		return fmt.Errorf("open the ledger: %w", err)
	}
	n.closers = append(n.closers, n.ledger.Replica.Close)
	defaultTask, err := n.openTask(&ledgerpb.NamedTask{Number: ledger.DefaultTaskNumber, Name: api.DefaultTaskName}, n.disk.AddTask())
	if err != nil {
		return err
	}
	n.defaultTask, n.Coordinator = defaultTask, defaultTask.coordinator
	n.namedTasks.Store(&[]*runningTask{})
	n.closers = append(n.closers, n.closeTasks)
	o.Registerer.MustRegister(namedTaskCollector{n})
	n.transport.Handle(methodEnsureBlobs, n.handleEnsureBlobs)
	n.transport.Handle(methodCheckServing, n.handleCheckServing)
	n.transport.Handle(methodGetAuthRules, n.handleGetAuthRules)
	n.transport.Handle(methodOpenTasks, n.handleOpenTasks)
	n.transport.Handle(methodConfirmFormat, func(context.Context, uint64, []byte) ([]byte, error) { return nil, nil })
	transport.HandleProto(n.transport, methodGetTaskList, n.handleGetTaskList)
	if err := n.reconcileTasks(context.Background()); err != nil {
		o.Logger.Error(reconcileFailureMessage, "error", err)
	}
	if err := n.transport.Start(); err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	n.ledger.Replica.Start()
	n.runInBackground(n.followTaskList, n.followPeerTaskLists, n.repairAfterStart, n.upgradeFormat)
	n.runInBackground(migration.Leader{Ledger: n.ledger, OpenStore: n.openCatalog, Logger: o.Logger}.Run)
	return nil
}

// Drain prepares a shutdown: it finishes the requests in progress, hands over the leadership, and publishes
// this node's updates so that no other node has to fetch them. The cluster loses nothing if it fails.
func (n *Node) Drain(ctx context.Context) error {
	if err := runOnTasks(ctx, n.listOpenTasks(), (*runningTask).finishRequests); err != nil {
		return err
	}
	if n.ledger.Replica.GetStatus().LeaderID == 0 {
		return nil
	}
	if err := n.ledger.Replica.TransferLeadership(ctx); err != nil {
		return fmt.Errorf("transfer leadership: %w", err)
	}
	return runOnTasks(ctx, n.listOpenTasks(), (*runningTask).publishAcceptedUpdates)
}

// RecordReplyBytes counts a reply to a client towards the load that decides how the node batches its peer traffic.
func (n *Node) RecordReplyBytes(byteCount int) {
	n.transport.RecordClientBytes(byteCount)
}

// Failed delivers the error after which the node must stop.
func (n *Node) Failed() <-chan error {
	return n.ledger.Replica.Failed()
}

// Close stops the node.
func (n *Node) Close() error { return n.closeComponents() }
