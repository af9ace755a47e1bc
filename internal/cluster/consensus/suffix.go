package consensus

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// logSuffix holds the entries of a peer's log that follow this node's last one.
//
// The peer that sets the floor may be unable to win an election, and its entries may be committed. So a starting node
// copies them, and can then win itself. The copy removes no entry and acknowledges none, and the result is a prefix of the peer's log.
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

// fetchSuffix asks the peer with the best log among replies. The result is empty if the call fails, or if a peer reports a leader.
// It runs outside the loop before admission, while the end of the log does not change.
func (r *recovery) fetchSuffix(replies map[uint64]*wire.PollReply, membership *wire.Membership) logSuffix {
	last := r.store.GetLastPosition()
	best := &wire.PollReply{Last: last}
	for _, reply := range replies {
		if reply.LeaderNodeId != 0 {
			return logSuffix{}
		}
		if best.Last.IsBehind(reply.Last) {
			best = reply
		}
	}
	nodeID := extractNodeID(best.RaftId)
	// With up to three voters, this node's vote suffices to elect the peer.
	isElectable := membership.HasMajority(func(member *wire.Member) bool { return member.NodeId == nodeID || member.NodeId == r.options.NodeID })
	if nodeID == 0 || isElectable {
		return logSuffix{}
	}
	return logSuffix{best.RaftId, callPeers[raftpb.Message](r.core, []uint64{nodeID}, suffixMethod, last)[nodeID].GetEntries()}
}

// appendSuffix extends the log to the floor, if suffix reaches it. The workers must be drained, and the stored term at least the floor's.
// It copies no membership change: Raft relies on such an entry to arrive with a commit index that covers the previous change.
func (r *recovery) appendSuffix(suffix logSuffix) error {
	entries := suffix.entries[:1+slices.IndexFunc(suffix.entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() == r.floor.GetIndex() && entry.GetTerm() == r.floor.GetTerm()
	})]
	hasMembershipChange := slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal })
	if len(entries) == 0 || hasMembershipChange || r.history.hasConflict(suffix.sourceRaftID) {
		return nil
	}
	r.options.Logger.Info("copying log entries up to the floor", "from", extractNodeID(suffix.sourceRaftID), "entry_count", len(entries))
	return r.store.Append([]*raftpb.Message{{Entries: entries}})
}
