package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// No peer could stop an image of the only voter from leading a second cluster.
var errOneVoter = errors.New("a cluster cannot change to or from one voter; create a new cluster, and restore a backup there")

// planChange returns the membership that follows current under request. It is
// equal to current if the request is already fulfilled. An error is a refusal.
func planChange(current *wire.Membership, request *wire.ChangeRequest) (*wire.Membership, error) {
	next, err := planMembers(current, request)
	if err == nil && !slices.Equal(next.ListVoterNodes(), current.ListVoterNodes()) {
		next.IsChangeAnnounced = false
	}
	return next, err
}

func planMembers(current *wire.Membership, request *wire.ChangeRequest) (*wire.Membership, error) {
	next := proto.CloneOf(current)
	member := next.FindMember(request.NodeId)
	switch voterCount := len(current.ListVoterNodes()); {
	case voterCount == 1 && request.Type != wire.ChangeRequest_REMOVE && member.GetVoterId() == 0:
		return nil, errOneVoter
	case request.Type == wire.ChangeRequest_ADD && member == nil:
		return next, addMember(next, request.NodeId, request.PeerAddress)
	case request.Type == wire.ChangeRequest_REMOVE:
		if voterCount <= 2 && member.GetVoterId() != 0 {
			return nil, errOneVoter
		}
		next.Members = slices.DeleteFunc(next.Members, func(other *wire.Member) bool { return other == member })
		return next, nil
	case member == nil:
		return nil, newNonMemberError(request.NodeId)
	default:
		return next, updateMember(next, member, request)
	}
}

func newNonMemberError(nodeID uint64) error {
	return fmt.Errorf("node %d is not a member of the cluster", nodeID)
}

func addMember(membership *wire.Membership, nodeID uint64, peerAddress string) error {
	if err := cmp.Or(validateNodeID(nodeID), validateAddress(membership, nodeID, peerAddress)); err != nil {
		return err
	}
	if len(membership.Members) >= MaxMemberCount {
		return fmt.Errorf("the cluster already has the maximum of %d members", MaxMemberCount)
	}
	membership.Members = append(membership.Members, &wire.Member{NodeId: nodeID, PeerAddress: peerAddress})
	slices.SortFunc(membership.Members, func(a, b *wire.Member) int { return cmp.Compare(a.NodeId, b.NodeId) })
	return nil
}

func validateAddress(membership *wire.Membership, nodeID uint64, peerAddress string) error {
	if peerAddress == "" {
		return fmt.Errorf("the peer address of node %d is empty", nodeID)
	}
	for _, member := range membership.Members {
		if member.PeerAddress == peerAddress && member.NodeId != nodeID {
			return fmt.Errorf("peer address %q already belongs to node %d", peerAddress, member.NodeId)
		}
	}
	return nil
}

func updateMember(membership *wire.Membership, member *wire.Member, request *wire.ChangeRequest) error {
	switch request.Type {
	case wire.ChangeRequest_ADD:
		if member.PeerAddress != request.PeerAddress {
			return fmt.Errorf("node %d is already a member, with peer address %q", member.NodeId, member.PeerAddress)
		}
	case wire.ChangeRequest_REPLACE:
		member.PeerAddress = request.PeerAddress
		return validateAddress(membership, member.NodeId, request.PeerAddress)
	case wire.ChangeRequest_JOIN:
		// The lost disk stays a voter until its successor replaces it, so
		// that a quorum is always a majority of all the nodes.
		if member.VoterId != request.RaftId {
			member.LearnerId = request.RaftId
		}
	case wire.ChangeRequest_PROMOTE:
		if member.GetCurrentID() != request.RaftId {
			return fmt.Errorf("node %d has not joined with Raft ID %x", member.NodeId, request.RaftId)
		}
		member.VoterId, member.LearnerId = request.RaftId, 0
	default:
		return errors.New("unknown type of membership change")
	}
	return nil
}

// buildConfChange returns the Raft change from current to next, with next as
// its context. Raft uses joint consensus if it has more than one step.
func buildConfChange(current, next *wire.Membership) (*raftpb.ConfChangeV2, error) {
	context, err := proto.Marshal(next)
	change := &raftpb.ConfChangeV2{Context: context}
	addSteps := func(stepType raftpb.ConfChangeType, raftIDs, excluded []uint64) {
		for _, raftID := range raftIDs {
			if !slices.Contains(excluded, raftID) {
				change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: stepType.Enum(), NodeId: new(raftID)})
			}
		}
	}
	before, after := current.BuildConfState(), next.BuildConfState()
	addSteps(raftpb.ConfChangeAddNode, after.Voters, before.Voters)
	addSteps(raftpb.ConfChangeAddLearnerNode, after.Learners, before.Learners)
	addSteps(raftpb.ConfChangeRemoveNode, slices.Concat(before.Voters, before.Learners), slices.Concat(after.Voters, after.Learners))
	if len(change.Changes) == 0 {
		// A change without steps would mean "leave the joint configuration".
		change.Changes = []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeUpdateNode.Enum()}}
	}
	return change, err
}

// decodeConfChange reverses buildConfChange. The membership has no members if the change leaves a joint configuration.
func decodeConfChange(entry *raftpb.Entry) (*raftpb.ConfChangeV2, *wire.Membership, error) {
	change, next := &raftpb.ConfChangeV2{}, &wire.Membership{}
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = proto.Unmarshal(change.Context, next)
	}
	next.Index = entry.GetIndex()
	return change, next, err
}
