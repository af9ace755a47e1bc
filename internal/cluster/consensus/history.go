package consensus

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// historyChecker finds peers that have committed other entries than this node, which follows several rollbacks
// at once, or a wrongly trusted disk. Raft assumes that this never happens, and would count such a peer as up to date.
// Two replicas in conflict drop each other's messages, and the one in conflict with a majority stops. It belongs to the loop.
type historyChecker struct {
	*core
	// conflicts maps a node ID to its Raft ID with a conflicting history.
	conflicts map[uint64]uint64
	// lastAppendedIndex is the end of a leader's log, including entries that are not yet durable.
	lastAppendedIndex uint64
}

func (h *historyChecker) hasConflict(raftID uint64) bool {
	return h.conflicts[extractNodeID(raftID)] == raftID
}

func (h *historyChecker) describeHistory() *wire.History {
	history := &wire.History{Applied: h.applied.Position, ConflictingRaftIds: slices.Collect(maps.Values(h.conflicts))}
	if entry := h.findEntry(h.applied.Position.GetIndex()); entry != nil {
		history.EntryChecksum = new(xxh3.Hash(entry.Data))
	}
	return history
}

// contradictsApplied reports whether no log can hold both the applied entries and the given one. entryChecksum may be nil.
func (h *historyChecker) contradictsApplied(term, index uint64, entryChecksum *uint64) bool {
	if index > h.applied.Position.GetIndex() {
		return term < h.applied.Position.GetTerm()
	}
	ownTerm, err := h.store.Log.Term(index)
	if err != nil {
		// The entry is compacted, but terms never fall along a log.
		firstIndex, _ := h.store.Log.FirstIndex()
		compactedTerm, _ := h.store.Log.Term(firstIndex - 1)
		return term > compactedTerm
	}
	if ownTerm != term || entryChecksum == nil {
		return ownTerm != term
	}
	entry := h.findEntry(index)
	return entry != nil && xxh3.Hash(entry.Data) != *entryChecksum
}

func (h *historyChecker) isConflicting(history *wire.History) bool {
	return history != nil && (slices.Contains(history.ConflictingRaftIds, h.raftID) ||
		h.contradictsApplied(history.Applied.GetTerm(), history.Applied.GetIndex(), history.EntryChecksum))
}

// compareHistory records a conflict with the peer raftID, and forgets one with an earlier disk of its node.
func (h *historyChecker) compareHistory(raftID uint64, history *wire.History) {
	if h.isConflicting(history) {
		h.conflicts[extractNodeID(raftID)] = raftID
	} else if !h.hasConflict(raftID) {
		delete(h.conflicts, extractNodeID(raftID))
	}
}

// verifyMessage returns false, and records a conflict with the sender, if message shows one.
func (h *historyChecker) verifyMessage(message *raftpb.Message) bool {
	// Only the leader of this or a later term must hold every applied entry.
	if !h.isMessageConflicting(message) || message.GetTerm() < h.raft.BasicStatus().GetTerm() {
		return true
	}
	h.conflicts[extractNodeID(message.GetFrom())] = message.GetFrom()
	return false
}

func (h *historyChecker) isMessageConflicting(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp:
		for _, entry := range message.Entries {
			if entry.GetIndex() > h.applied.Position.GetIndex() {
				break
			}
			if h.contradictsApplied(entry.GetTerm(), entry.GetIndex(), new(xxh3.Hash(entry.Data))) {
				return true
			}
		}
		return h.contradictsApplied(message.GetLogTerm(), message.GetIndex(), nil)
	case raftpb.MsgSnap:
		metadata := message.GetSnapshot().GetMetadata()
		return h.contradictsApplied(metadata.GetTerm(), metadata.GetIndex(), nil)
	case raftpb.MsgAppResp:
		// A follower answers an append below its commit index with that index.
		return !message.GetReject() && message.GetIndex() > h.lastAppendedIndex &&
			h.isLeader() && message.GetTerm() == h.raft.BasicStatus().GetTerm()
	default:
		return false
	}
}

// listConflicts returns the node IDs of the members with a conflicting history.
func (h *historyChecker) listConflicts(membership *wire.Membership) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.conflicts)), func(nodeID uint64) bool {
		return membership.FindMember(nodeID) == nil
	})
}

// checkConflicts updates the alarm, and returns an error if this node is in conflict with a majority of membership.
func (h *historyChecker) checkConflicts(membership *wire.Membership) error {
	nodeIDs, alarm := h.listConflicts(membership), ""
	if len(nodeIDs) > 0 {
		alarm = fmt.Sprintf(
			"nodes %v have committed other entries than this node, so a disk was rolled back and acknowledged updates may be lost", nodeIDs)
	}
	h.alarms.setAlarm(historyConflictAlarm, alarm)
	if membership.HasMajority(func(member *wire.Member) bool { return slices.Contains(nodeIDs, member.NodeId) }) {
		return fmt.Errorf("%w: %s", errDiverged, alarm)
	}
	return nil
}
