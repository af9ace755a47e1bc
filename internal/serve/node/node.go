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
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/ledger/replicated"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/epoch"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/coordinator"
	"github.com/acfl/acfl/internal/storage/blob"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/payload"
	"github.com/acfl/acfl/internal/storage/sample"
)

// The subdirectories of the data directory.
const (
	ledgerDirectory  = "ledger"
	payloadDirectory = "payloads"
	blobDirectory    = "blobs"
	sampleDirectory  = "samples"
)

// Options configure a node.
type Options struct {
	ClusterID         string
	NodeID            uint64
	DataDirectory     string
	PeerListenAddress string
	// Peers holds the address of each node, this one included. Once the node has joined, the ledger's list applies.
	Peers map[uint64]string
	// PeerTLS is nil for plain connections.
	PeerTLS *tls.Config
	// TicketKeys all verify tickets, and the first signs them.
	TicketKeys     [][]byte
	TicketLifetime time.Duration
	EpochInterval  time.Duration
	// WholeCopies selects payload.Options.WholeCopies.
	WholeCopies bool
	// Grouping becomes the cluster's setting if this node creates the task.
	Grouping grouping.Config

	// The remaining fields may be nil. Tests replace the disk, the network and the wall clock.
	FS         vfs.FS
	Network    transport.Network
	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

func (o *Options) setDefaults() {
	o.TicketLifetime = cmp.Or(o.TicketLifetime, config.DefaultTicketLifetime)
	o.EpochInterval = cmp.Or(o.EpochInterval, config.DefaultEpochInterval)
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.Network = cmp.Or[transport.Network](o.Network, transport.TCP{})
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.Registerer = cmp.Or[prometheus.Registerer](o.Registerer, prometheus.NewRegistry())
	if o.Now == nil {
		o.Now = time.Now
	}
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

// Node is a running node.
type Node struct {
	Coordinator *coordinator.Coordinator

	transport *transport.Transport
	ledger    *replicated.Ledger
	catalog   *catalog.Store
	// closers are in the order of opening.
	closers []func() error
}

// Start opens the data directory and joins the cluster in the background.
func Start(options Options) (*Node, error) {
	if len(options.TicketKeys) == 0 {
		return nil, errors.New("no ticket key is configured")
	}
	options.setDefaults()
	node := &Node{}
	if err := node.startComponents(options); err != nil {
		return nil, errors.Join(err, node.Close())
	}
	return node, nil
}

func (n *Node) startComponents(o Options) (err error) {
	n.transport, err = transport.New(transport.Options{
		ClusterID: o.ClusterID, NodeID: o.NodeID, ListenAddress: o.PeerListenAddress,
		Network: o.Network, TLS: o.PeerTLS, Logger: o.Logger, Registerer: o.Registerer,
	})
	if err != nil {
		return err
	}
	// The ledger replaces this list, unless a full disk keeps it from opening.
	n.transport.SetPeers(o.Peers)
	// The ledger is opened first because it locks the data directory.
	n.ledger, err = replicated.Open(consensus.Options{
		FS: o.FS, Directory: o.getPath(ledgerDirectory), ClusterID: o.ClusterID, NodeID: o.NodeID, Peers: o.Peers,
		Transport: n.transport, Logger: o.Logger, Registerer: o.Registerer,
		PrepareToVote: n.prepareToVote, PrepareToReconfigure: n.prepareToReconfigure,
	})
	if err != nil {
		return fmt.Errorf("open the ledger: %w", err)
	}
	n.closers = append(n.closers, n.ledger.Replica.Close)
	reserve := &capacity.Reserve{}
	payloads, err := payload.Open(payload.Options{
		FS: o.FS, Directory: o.getPath(payloadDirectory), NodeID: o.NodeID, WholeCopies: o.WholeCopies,
		Transport: n.transport, Logger: o.Logger, Registerer: o.Registerer,
		GetReservedBytes: reserve.GetPublicationBytes,
		GetLeader:        func() uint64 { return n.ledger.Replica.GetHealth().LeaderID },
	})
	if err != nil {
		return fmt.Errorf("open the payload store: %w", err)
	}
	n.closers = append(n.closers, payloads.Close)
	blobs, err := blob.Open(blob.Options{
		FS: o.FS, Directory: o.getPath(blobDirectory), NodeID: o.NodeID, GetReservedBytes: reserve.GetLedgerBytes,
		// Before the voters change, a majority repairs every blob. That must not take the space for publication.
		CheckRepairSpace: payloads.CheckWritable,
		Transport:        n.transport, Logger: o.Logger, Registerer: o.Registerer,
	})
	if err != nil {
		return fmt.Errorf("open the blob store: %w", err)
	}
	n.closers = append(n.closers, blobs.Close, n.transport.Close)

	n.catalog = catalog.NewStore(n.ledger, blobs, payloads, o.Logger)
	samples := sample.NewStore(o.FS, o.getPath(sampleDirectory))
	if err := samples.Load(); err != nil {
		o.Logger.Warn("discarding the reviewer's stored samples", "error", err)
	}
	monitor := capacity.NewMonitor(capacity.Options{
		ConfiguredPeers: slices.Sorted(maps.Keys(o.Peers)), Ledger: n.ledger, Catalog: n.catalog, Payloads: payloads, Blobs: blobs, Reserve: reserve,
		Transport: n.transport, Registerer: o.Registerer,
	})
	epochs := epoch.NewRunner(epoch.Options{
		NodeID: o.NodeID, Interval: o.EpochInterval, Ledger: n.ledger, Catalog: n.catalog, Payloads: payloads, Samples: samples,
		Capacity: monitor, Transport: n.transport, Logger: o.Logger, Registerer: o.Registerer,
	})
	n.Coordinator = coordinator.New(coordinator.Options{
		ClusterID: o.ClusterID, NodeID: o.NodeID, TicketKeys: o.TicketKeys, TicketLifetime: o.TicketLifetime,
		Grouping: o.Grouping, Now: o.Now, Ledger: n.ledger, Catalog: n.catalog, Payloads: payloads, Epochs: epochs,
		Capacity: monitor, Transport: n.transport, Registerer: o.Registerer,
	})
	n.transport.Handle(methodEnsureBlobs, n.handleEnsureBlobs)
	if err := n.transport.Start(); err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	n.ledger.Replica.Start()
	n.runInBackground(n.catalog.Maintain, monitor.Run, epochs.Run, epochs.MaintainSamples, n.Coordinator.Run)
	return nil
}

func (n *Node) runInBackground(loops ...func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, loop := range loops {
		running.Go(func() { loop(ctx) })
	}
	n.closers = append(n.closers, func() error {
		cancel()
		running.Wait()
		return nil
	})
}

// Drain prepares a shutdown: it finishes the requests in progress, hands over the leadership, and publishes
// this node's updates so that no other node has to fetch them. The cluster loses nothing if it fails.
func (n *Node) Drain(ctx context.Context) error {
	if err := n.Coordinator.Drain(ctx); err != nil {
		return err
	}
	if n.ledger.Replica.GetStatus().LeaderID == 0 {
		return nil
	}
	if err := n.ledger.Replica.TransferLeadership(ctx); err != nil {
		return fmt.Errorf("transfer leadership: %w", err)
	}
	if counters := n.ledger.GetView().Counters; counters.Accepted == counters.Applied+counters.Discarded {
		return nil
	}
	_, err := n.ledger.Flush(ctx, 0)
	return err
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
func (n *Node) Close() error {
	var errs []error
	for _, closeComponent := range slices.Backward(n.closers) {
		errs = append(errs, closeComponent())
	}
	n.closers = nil
	return errors.Join(errs...)
}
