package wire

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// GetCurrentID returns the Raft ID of the member's latest disk, or 0.
func (m *Member) GetCurrentID() uint64 {
	return cmp.Or(m.GetLearnerId(), m.GetVoterId())
}

// FindMember returns the member with nodeID, or nil.
func (m *Membership) FindMember(nodeID uint64) *Member {
	for _, member := range m.GetMembers() {
		if member.NodeId == nodeID {
			return member
		}
	}
	return nil
}

// ListVoterNodes returns the sorted node IDs of the voters.
func (m *Membership) ListVoterNodes() []uint64 {
	var nodeIDs []uint64
	for _, member := range m.GetMembers() {
		if member.VoterId != 0 {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

// HasMajority reports whether isCounted holds for a majority of the voters.
func (m *Membership) HasMajority(isCounted func(*Member) bool) bool {
	margin := 0
	for _, member := range m.GetMembers() {
		switch {
		case member.VoterId == 0:
		case isCounted(member):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

// IsJoint reports whether a joint configuration change is in progress.
func (m *Membership) IsJoint() bool {
	return len(m.GetOutgoingVoterIds()) > 0
}

// BuildConfState returns the configuration in Raft's form.
func (m *Membership) BuildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{
		VotersOutgoing: slices.Clone(m.GetOutgoingVoterIds()),
		AutoLeave:      new(m.IsJoint()),
	}
	for _, member := range m.GetMembers() {
		if member.VoterId != 0 {
			state.Voters = append(state.Voters, member.VoterId)
		}
		if member.LearnerId != 0 {
			state.Learners = append(state.Learners, member.LearnerId)
		}
	}
	return state
}

// IsVoter reports whether raftID votes, outside a joint configuration's outgoing half.
func (m *Membership) IsVoter(raftID uint64) bool {
	return slices.ContainsFunc(m.GetMembers(), func(member *Member) bool { return member.VoterId == raftID })
}
