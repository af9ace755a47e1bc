package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/transport"
)

const (
	defaultLogRetentionBytes = 64 << 20

	// MaxCommandBytes is the limit on one command.
	MaxCommandBytes = 16 << 20
	// MaxMemberCount is the limit on the size of a cluster.
	MaxMemberCount = 64
	// MaxNodeID is the largest node ID, which is a part of every Raft ID.
	MaxNodeID = 1<<(64-raftIDSuffixBits) - 1
)

// timeouts are multiples of the transport's election timeout. The comments give the defaults.
type timeouts struct {
	electionTimeout   time.Duration // 600 ms
	heartbeatInterval time.Duration // 100 ms
	recoveryGrace     time.Duration // 5 s; see restart.Check.Grace
	// voterCheckTimeout (2 s) is how long a voter may take to store an entry that is already committed, and still count
	// in checkQuorumAfter.
	voterCheckTimeout time.Duration
}

func deriveTimeouts(electionTimeout time.Duration) timeouts {
	heartbeatInterval := electionTimeout * heartbeatTicks / electionTicks
	return timeouts{electionTimeout, heartbeatInterval, 50 * heartbeatInterval, 20 * heartbeatInterval}
}

// StateMachine is the replicated application. Its methods are never called
// concurrently, and must be deterministic.
type StateMachine interface {
	// Load discards all in-memory state and rebuilds it from reader, which is
	// valid during the call. It is called at start and after a snapshot is
	// installed. After a disk fault the state may be older than before, or empty.
	Load(reader kv.Reader) error
	// Apply executes a command, which may be a duplicate of an earlier one and
	// must not be modified. An error is fatal for this node.
	Apply(store kv.Store, command []byte) (result any, err error)
	// ApplyVoters receives the sorted node IDs of the voters, at bootstrap and
	// whenever that set changes.
	ApplyVoters(store kv.Store, voters []uint64) error
	// ApplyAnnouncement is called when a change of that set is announced, and when the announcement ends.
	ApplyAnnouncement(store kv.Store, isAnnounced bool) error
	// Commit announces that the writes so far are visible to Get and
	// NewSnapshot. It is called before proposers and readers are woken.
	Commit()
}

// Snapshot is a fixed view of the applied state. Its reads fail once the
// replica has closed or has installed a newer snapshot from the leader.
type Snapshot interface {
	kv.Reader
	Close() error
}

// Member is one node of the cluster.
type Member struct {
	NodeID      uint64
	PeerAddress string
	// Voter is false until an added node has caught up. It stays true while a
	// node recovers from the loss of its disk.
	Voter bool
	// Recovering is true while a new disk of the node is catching up.
	Recovering bool
}

// Options configures a Replica.
type Options struct {
	// FS defaults to the operating system's.
	FS vfs.FS
	// Directory belongs to the replica alone.
	Directory string
	ClusterID string
	NodeID    uint64
	// Peers maps node IDs to peer addresses. The replica asks them for the members whenever it has no leader.
	Peers        map[uint64]string
	Transport    *transport.Transport
	StateMachine StateMachine
	Logger       *slog.Logger
	Registerer   prometheus.Registerer

	// PrepareToVote, if set, is called on a caught-up learner, which becomes a
	// voter only after it returns nil. It is retried after an error.
	PrepareToVote func(context.Context) error
	// PrepareToReconfigure, if set, is called on the leader before each change
	// of the set of voter node IDs, which proceeds only after it returns nil. It may return ErrNeedsAnnouncement.
	PrepareToReconfigure func(context.Context) error
	// CompleteRemoval, if set, is called on the leader after RemoveMember has taken effect, which succeeds only after it returns nil.
	CompleteRemoval func(context.Context) error

	// TrustedIncarnation makes the replica count its own disk if it names that disk's previous start, as its alarm does.
	TrustedIncarnation string

	// LogRetentionBytes is how much applied log is kept for lagging peers. Zero means 64 MiB.
	LogRetentionBytes uint64
}

func (o *Options) fillDefaults() error {
	if o.Directory == "" || o.ClusterID == "" || o.Transport == nil || o.StateMachine == nil {
		return errors.New("consensus options Directory, ClusterID, Transport and StateMachine are required")
	}
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.LogRetentionBytes = cmp.Or(o.LogRetentionBytes, defaultLogRetentionBytes)
	return validateNodeID(o.NodeID)
}

func validateNodeID(nodeID uint64) error {
	if nodeID == 0 || nodeID > MaxNodeID {
		return fmt.Errorf("node ID is %d, expected 1 to %d", nodeID, MaxNodeID)
	}
	return nil
}
