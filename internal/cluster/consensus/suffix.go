package consensus

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// suffixRelayDelay leaves an ordinary election one grace period after the latest usual admission.
const suffixRelayDelay = 2 * recoveryGrace

// logSuffix holds the entries of a peer's log that follow another node's last one.
//
// The peer that sets the floor may be unable to win an election, and its entries may be committed. So a starting node
// copies them, and can then win itself. If it cannot copy them, it relays them to another voter.
// The copy removes no entry and acknowledges none, and the result is a prefix of the peer's log.
type logSuffix struct {
	sourceRaftID uint64
	entries      []*raftpb.Entry
}

// handleSuffix returns up to maxInflightBytes of the entries after last, which this log must hold.
func (r *recovery) handleSuffix(ctx context.Context, _ uint64, last *wire.Position) (*raftpb.Message, error) {
	var entries []*raftpb.Entry
	done := make(chan struct{})
	err := r.runOnLoop(ctx, func() error {
		// No append replaces entries during this task. A compaction makes Term or Entries fail.
		r.loop.runAfterAppends(func() error {
			lastIndex, _ := r.store.Log.LastIndex()
			if term, err := r.store.Log.Term(min(last.Index, lastIndex)); err == nil && term == last.Term && last.Index < lastIndex {
				entries, _ = r.store.Log.Entries(last.Index+1, lastIndex+1, maxInflightBytes)
			}
			close(done)
			return nil
		})
		return nil
	})
	if err == nil {
		err = r.waitForSignal(ctx, done)
	}
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("the log does not continue from entry %d of term %d", last.Index, last.Term)
	}
	return &raftpb.Message{Entries: entries}, nil
}

// findSuffixSource returns the reply with the best log, if that is ahead of this node's and may be unable to win an election, and otherwise nil.
func (r *recovery) findSuffixSource(replies map[uint64]*wire.PollReply, membership *wire.Membership) *wire.PollReply {
	best := &wire.PollReply{Last: r.store.GetLastPosition()}
	for _, reply := range replies {
		if reply.LeaderNodeId != 0 {
			return nil
		}
		if best.Last.IsBehind(reply.Last) {
			best = reply
		}
	}
	nodeID := extractNodeID(best.RaftId)
	// With up to three voters, this node's vote suffices to elect the peer.
	isElectable := membership.HasMajority(func(member *wire.Member) bool { return member.NodeId == nodeID || member.NodeId == r.options.NodeID })
	if nodeID == 0 || isElectable {
		return nil
	}
	return best
}

// fetchSuffix asks source for its entries after last. The result is empty if source is nil or the call fails. It runs outside the loop.
func (r *recovery) fetchSuffix(source *wire.PollReply, last *wire.Position) logSuffix {
	if source == nil {
		return logSuffix{}
	}
	nodeID := extractNodeID(source.RaftId)
	return logSuffix{source.RaftId, callPeers[raftpb.Message](r.core, []uint64{nodeID}, suffixMethod, last)[nodeID].GetEntries()}
}

// trimToFloor returns the entries up to floor, or none if the suffix does not reach it.
// It returns no membership change: Raft relies on such an entry to arrive with a commit index that covers the previous change.
func (s logSuffix) trimToFloor(floor *wire.Position) logSuffix {
	s.entries = s.entries[:1+slices.IndexFunc(s.entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() == floor.GetIndex() && entry.GetTerm() == floor.GetTerm()
	})]
	if slices.ContainsFunc(s.entries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }) {
		return logSuffix{}
	}
	return s
}

// appendSuffix extends the log. The workers must be drained, and the stored term at least that of the entries. Raft must then be built again.
func (r *recovery) appendSuffix(suffix logSuffix) error {
	if len(suffix.entries) == 0 || r.history.hasConflict(suffix.sourceRaftID) {
		return nil
	}
	r.options.Logger.Info("copying log entries up to the floor", "from", extractNodeID(suffix.sourceRaftID), "entry_count", len(suffix.entries))
	return r.store.Append([]*raftpb.Message{{Entries: suffix.entries}})
}

// relaySuffix extends the log of one voter among replies to floor, so that this node can support it. It runs outside the loop.
// That voter may be unable to reach the source itself.
func (r *recovery) relaySuffix(replies map[uint64]*wire.PollReply, membership *wire.Membership, floor *wire.Position) {
	source := r.findSuffixSource(replies, membership)
	for nodeID, reply := range replies {
		if !isVoterIn(reply.Membership, reply.RaftId) || !reply.Last.IsBehind(floor) {
			continue
		}
		suffix := r.fetchSuffix(source, reply.Last).trimToFloor(floor)
		request := &raftpb.Message{From: &suffix.sourceRaftID, LogTerm: new(reply.Last.GetTerm()), Index: new(reply.Last.GetIndex()), Entries: suffix.entries}
		if len(suffix.entries) > 0 && len(callPeers[emptypb.Empty](r.core, []uint64{nodeID}, extendMethod, request)) > 0 {
			return
		}
	}
}

// handleExtend appends the entries of relaySuffix, unless a leader is known or the log has changed since the poll.
func (r *recovery) handleExtend(ctx context.Context, _ uint64, request *raftpb.Message) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, r.runOnLoop(ctx, func() error {
		if err := r.loop.drainWorkers(); err != nil {
			return err
		}
		last, term := r.store.GetLastPosition(), r.store.GetHardState().GetTerm()
		hasLaterTerm := slices.ContainsFunc(request.Entries, func(entry *raftpb.Entry) bool { return entry.GetTerm() > term })
		if !r.isAdmitted || r.hasLeader() || hasLaterTerm || last.Term != request.GetLogTerm() || last.Index != request.GetIndex() {
			return fmt.Errorf("the replica is starting, has a leader or an earlier term, or its log does not end at index %d", request.GetIndex())
		}
		if err := r.appendSuffix(logSuffix{request.GetFrom(), request.Entries}); err != nil {
			r.stop(err)
			return err
		}
		r.buildRaft()
		return nil
	})
}
