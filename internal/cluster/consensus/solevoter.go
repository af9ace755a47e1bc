package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// isSoleVoter reports whether the applied membership lets this node commit alone. No peer would
// stop such a node on an old image from leading a second cluster, so it checks for members that it has forgotten.
func (r *recovery) isSoleVoter() bool {
	return isVoterIn(r.membership, r.raftID) && len(r.membership.ListVoterNodes()) == 1
}

// mustKnowAllMembers reports whether an intact disk implies that no later membership is committed:
// that would need this node's acknowledgment, and its log has no unapplied change.
func (r *recovery) mustKnowAllMembers() bool {
	if !r.isSoleVoter() {
		return false
	}
	for index := r.applied.Position.GetIndex() + 1; index <= r.store.GetLastPosition().Index; index++ {
		if r.findEntry(index).GetType() == raftpb.EntryConfChangeV2 {
			return false
		}
	}
	return true
}

// checkPeerMembership returns an error if the peer raftID votes in a membership that this disk has forgotten.
func (r *recovery) checkPeerMembership(raftID uint64, membership *wire.Membership) error {
	if membership.GetIndex() > r.membership.Index && isVoterIn(membership, raftID) && r.mustKnowAllMembers() {
		return r.newForgottenVoterError(raftID)
	}
	return nil
}

// checkUnknownLeader returns an error if message is the heartbeat of a leader that this disk has forgotten.
// A leader that was removed has an earlier term.
func (r *recovery) checkUnknownLeader(message *raftpb.Message) error {
	if message.GetType() == raftpb.MsgHeartbeat && r.membership.FindMember(extractNodeID(message.GetFrom())) == nil &&
		message.GetTerm() >= r.raft.BasicStatus().GetTerm() && r.mustKnowAllMembers() {
		return r.newForgottenVoterError(message.GetFrom())
	}
	return nil
}

func (r *recovery) newForgottenVoterError(raftID uint64) error {
	cause := errContradicted
	if r.isAdmitted || r.history.hasConflict(raftID) {
		cause = errDiverged // It has committed entries alone.
	}
	return fmt.Errorf("%w: it has this node as the only voter, but node %d has become a voter since", cause, extractNodeID(raftID))
}
