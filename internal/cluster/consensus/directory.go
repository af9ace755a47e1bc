package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/base/vfsutil"
	"github.com/acfl/acfl/internal/cluster/consensus/store"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

const (
	storeDirectoryName = "store"
	// A rejected store stays here until the node votes again, because it may
	// be the last copy of the data if a majority of the disks has failed.
	discardedDirectoryName = "discarded"
	// A diverged store stays here until an operator deletes it, because it may hold acknowledged entries that the cluster has lost.
	divergedDirectoryName = "diverged"

	// bootstrapIndex is the log index of the state that Format creates.
	bootstrapIndex = 1

	// A Raft ID names one disk of a node. The suffix is founderSuffix for a
	// disk made by Format, and random otherwise.
	//
	//	+--------------+-------------+
	//	| node ID (24) | suffix (40) |
	//	+--------------+-------------+
	raftIDSuffixBits = 40
	founderSuffix    = 1
)

func composeRaftID(nodeID, suffix uint64) uint64 { return nodeID<<raftIDSuffixBits | suffix }

func extractNodeID(raftID uint64) uint64 { return raftID >> raftIDSuffixBits }

// Format creates the store of a founding member. Every founder must be given
// the same members, all of which are voters regardless of Member.Voter. It
// fails if directory already holds a replica.
func Format(fileSystem vfs.FS, directory, clusterID string, nodeID uint64, members []Member) error {
	membership := &wire.Membership{Index: bootstrapIndex}
	for _, member := range members {
		if membership.FindMember(member.NodeID) != nil {
			return fmt.Errorf("node ID %d appears twice in the members", member.NodeID)
		}
		if err := addMember(membership, member.NodeID, member.PeerAddress); err != nil {
			return err
		}
		membership.FindMember(member.NodeID).VoterId = composeRaftID(member.NodeID, founderSuffix)
	}
	self := membership.FindMember(nodeID)
	if self == nil {
		return fmt.Errorf("node ID %d is not among the members", nodeID)
	}
	fileSystem = cmp.Or(fileSystem, vfs.Default)
	opened, contents, err := store.Open(fileSystem, fileSystem.PathJoin(directory, storeDirectoryName), slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer opened.Close()
	if contents.Identity != nil {
		return fmt.Errorf("directory %s already holds a replica of cluster %q", directory, contents.Identity.ClusterId)
	}
	return opened.Bootstrap(&wire.Identity{ClusterId: clusterID, RaftId: self.VoterId}, membership)
}

func (r *Replica) joinPath(name string) string {
	return r.options.FS.PathJoin(r.options.Directory, name)
}

// openSession opens the store, or a new one if it is damaged, and starts a new
// incarnation on it.
func (r *Replica) openSession() (*session, error) {
	s, err := r.tryOpenSession()
	if errors.Is(err, store.ErrDamaged) {
		if err = r.discardStore(err); err == nil {
			s, err = r.tryOpenSession()
		}
	}
	return s, err
}

func (r *Replica) tryOpenSession() (*session, error) {
	opened, contents, err := store.Open(r.options.FS, r.joinPath(storeDirectoryName), r.options.Logger)
	if err != nil {
		return nil, err
	}
	isTrusted := r.isDiskTrusted(opened, contents.Identity.GetIncarnation())
	if err = r.advanceIncarnation(contents); err == nil {
		err = opened.SaveIdentity(contents.Identity)
	}
	if err == nil {
		err = loadStateMachine(opened, r.options.StateMachine)
	}
	if err != nil {
		// The state machine may have hidden the store's error in its own.
		err = cmp.Or(opened.GetFailure(), err)
		opened.Close()
		return nil, err
	}
	return newSession(r, opened, contents, isTrusted), nil
}

// formatIncarnation returns the nonce, because an older image of the disk can repeat the number.
func formatIncarnation(incarnation *wire.Incarnation) string {
	return fmt.Sprintf("%016x", incarnation.GetNonce())
}

// isDiskTrusted reports whether the operator has named the disk's previous start, or this process has verified the same log before.
func (r *Replica) isDiskTrusted(opened *store.Store, previous *wire.Incarnation) bool {
	if r.verifiedLast != nil {
		return !opened.GetLastPosition().IsBehind(r.verifiedLast)
	}
	if r.options.TrustedIncarnation == "" {
		return false
	}
	if previous == nil || r.options.TrustedIncarnation != formatIncarnation(previous) {
		r.options.Logger.Warn("ignoring --trust-disk, which does not name the previous start of this disk",
			"value", r.options.TrustedIncarnation)
		return false
	}
	r.options.Logger.Warn("trusting the disk for this start; if it is an older image, acknowledged updates may be lost")
	return true
}

// advanceIncarnation checks contents.Identity and replaces it with that of the next start.
func (r *Replica) advanceIncarnation(contents *store.Contents) error {
	identity := contents.Identity
	if identity != nil && (identity.ClusterId != r.options.ClusterID || extractNodeID(identity.RaftId) != r.options.NodeID) {
		return fmt.Errorf("directory %s belongs to node %d of cluster %q, expected node %d of cluster %q",
			r.options.Directory, extractNodeID(identity.RaftId), identity.ClusterId, r.options.NodeID, r.options.ClusterID)
	}
	// A store without a snapshot may be an old image of one that has since
	// voted, so its Raft ID is not used again.
	if contents.Membership.Index == 0 {
		suffix := founderSuffix + 1 + rand.Uint64N(1<<(raftIDSuffixBits-1))
		identity = &wire.Identity{ClusterId: r.options.ClusterID, RaftId: composeRaftID(r.options.NodeID, suffix)}
	}
	identity.Incarnation = &wire.Incarnation{Number: identity.Incarnation.GetNumber() + 1, Nonce: rand.Uint64()}
	contents.Identity = identity
	return nil
}

func loadStateMachine(opened *store.Store, machine StateMachine) error {
	snapshot, err := opened.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err := machine.Load(snapshot); err != nil {
		return fmt.Errorf("load the state machine: %w", err)
	}
	return nil
}

// discardStore moves the closed store aside, so that the next session is empty.
func (r *Replica) discardStore(cause error) error {
	fileSystem, targetName := r.options.FS, discardedDirectoryName
	names, err := fileSystem.List(r.options.Directory)
	if err != nil {
		return err
	}
	if errors.Is(cause, errDiverged) && !slices.Contains(names, divergedDirectoryName) {
		targetName = divergedDirectoryName
	}
	target := r.joinPath(targetName)
	r.options.Logger.Error("discarding the local replica; the node rejoins under a new Raft ID", "cause", cause, "moved_to", target)
	r.metrics.discardedStores.Inc()
	if slices.Contains(names, targetName) {
		// The node has not voted since that store was discarded: keep the older one.
		err = fileSystem.RemoveAll(r.joinPath(storeDirectoryName))
	} else {
		err = fileSystem.Rename(r.joinPath(storeDirectoryName), target)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return vfsutil.SyncDirectory(fileSystem, r.options.Directory)
}

// reportDivergedStore raises an alarm for as long as a diverged store is kept.
func (c *core) reportDivergedStore() {
	path := c.joinPath(divergedDirectoryName)
	for {
		if _, err := c.options.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
			c.alarms.reportAlarm(divergedStoreAlarm, "")
			return
		} else if err == nil {
			c.alarms.reportAlarm(divergedStoreAlarm, fmt.Sprintf(
				"%s holds a ledger that diverged from the cluster's, so acknowledged updates may be lost; move or delete it to clear this alarm", path))
		}
		if !syncutil.Sleep(c.ctx, auditInterval) {
			return
		}
	}
}
