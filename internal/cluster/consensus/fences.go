package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// fenceTable keeps a vote or an acknowledgment that a restarted peer may have forgotten from completing a quorum.
// It belongs to the loop.
type fenceTable struct {
	*core
	// stored has the latest incarnation of each Raft ID that has polled this node.
	stored map[uint64]*wire.Incarnation
	// reported has the latest incarnation numbers that envelopes have named.
	reported map[uint64]uint64
}

func (f *fenceTable) getLatestNumber(raftID uint64) uint64 {
	return max(f.stored[raftID].GetNumber(), f.reported[raftID])
}

// listFences returns what an envelope with a vote or an acknowledgment must carry.
func (f *fenceTable) listFences() map[uint64]uint64 {
	numbers := make(map[uint64]uint64, len(f.membership.Members))
	for _, member := range f.membership.Members {
		for _, raftID := range []uint64{member.VoterId, member.LearnerId} {
			if fence := f.stored[raftID]; fence != nil {
				numbers[raftID] = fence.Number
			}
		}
	}
	return numbers
}

// noteIncarnation ends this node's term if that may have counted an earlier incarnation of raftID towards a quorum that is
// still incomplete. Raft cannot forget a single reply. A leader that commits without that peer is unaffected.
func (f *fenceTable) noteIncarnation(raftID, number uint64) {
	if raftID == f.raftID || number <= f.getLatestNumber(raftID) {
		return
	}
	f.reported[raftID] = number
	status := f.raft.Status()
	if status.RaftState == raft.StateCandidate || status.Progress[raftID].Match > status.GetCommit() {
		// RawNode has no call to step down, but does so at any message of a later term.
		f.stepMessage(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: &f.raftID, Term: new(status.GetTerm() + 1), Reject: new(true)})
	}
}
