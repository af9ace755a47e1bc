package consensus

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/cluster/transport"
)

// handlePoll fences the requester and reports this node's state. It also works
// before admission, so that a whole cluster can restart.
func (r *recovery) handlePoll(ctx context.Context, fromNodeID uint64, request *wire.PollRequest) (*wire.PollReply, error) {
	if extractNodeID(request.RaftId) != fromNodeID || request.Incarnation == nil {
		return nil, fmt.Errorf("poll from node %d has Raft ID %x or lacks an incarnation", fromNodeID, request.RaftId)
	}
	needsConfirmation := false
	err := r.runOnLoop(ctx, func() error {
		if err := r.checkPeerMembership(request.RaftId, request.Membership); err != nil {
			r.stop(err)
			return err
		}
		// A node that missed membership changes may know the address of no present member.
		if !r.hasReachableLeader() && isVoterIn(request.Membership, request.RaftId) && !r.history.isConflicting(request.History) {
			r.loop.adoptMembership(request.Membership)
		}
		mayBeMember := r.newest.FindMember(fromNodeID).HasRaftID(request.RaftId) || request.Membership.GetIndex() > r.newest.Index
		needsConfirmation = mayBeMember && r.isNewIncarnation(request)
		return nil
	})
	if err == nil && needsConfirmation {
		err = r.confirmRequester(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	return r.answerPoll(ctx, request)
}

func isVoterIn(membership *wire.Membership, raftID uint64) bool {
	return membership.FindMember(extractNodeID(raftID)).GetVoterId() == raftID
}

func (r *recovery) isNewIncarnation(request *wire.PollRequest) bool {
	return request.Incarnation.Number > r.fences[request.RaftId].GetNumber()
}

// confirmRequester returns nil if request comes from the process at its node's registered address.
// A fence for a process on a copy of the disk would exclude the member, and then contradict its disk.
func (r *recovery) confirmRequester(ctx context.Context, request *wire.PollRequest) error {
	nodeID, reply := extractNodeID(request.RaftId), &wire.ProbeReply{}
	if err := transport.CallProto(ctx, r.options.Transport, nodeID, probeMethod, &wire.ProbeRequest{}, reply); err != nil {
		return err
	}
	// Two processes of release 0.3.0 cannot be told apart.
	isLegacy := reply.Incarnation == nil && request.History == nil
	if reply.RaftId != request.RaftId || (!isLegacy && !proto.Equal(reply.Incarnation, request.Incarnation)) {
		return fmt.Errorf("another process runs node %d at its registered address", nodeID)
	}
	return nil
}

func (r *recovery) answerPoll(ctx context.Context, request *wire.PollRequest) (*wire.PollReply, error) {
	reply, done := &wire.PollReply{RaftId: r.raftID}, make(chan struct{})
	err := r.runOnLoop(ctx, func() error {
		isNewer := r.isNewIncarnation(request)
		if isNewer {
			r.fences[request.RaftId] = request.Incarnation
		}
		if proto.Equal(r.fences[request.RaftId], request.Incarnation) {
			r.history.compareRequesterHistory(request.RaftId, request.History)
		}
		status := r.raft.Status()
		reply.Term, reply.LeaderNodeId = status.GetTerm(), extractNodeID(status.Lead)
		reply.Fence, reply.Membership = r.fences[request.RaftId], r.membership
		reply.History, reply.FinalCommit = r.history.describeHistory(), r.leadership.finalCommit
		reply.HasBadChecksum = r.hasBadChecksum
		reply.Match = &wire.Position{Index: status.Progress[request.RaftId].Match}
		// A removed node stops on the strength of reply.Membership, which any fsync makes durable.
		needsSync := isNewer || r.membership.Index > 0 && r.membership.FindMember(extractNodeID(request.RaftId)) == nil
		r.loop.runAfterAppends(func() error {
			reply.Last = r.store.GetLastPosition()
			reply.Match.Term, _ = r.store.Log.Term(reply.Match.Index)
			if needsSync {
				if err := r.store.SaveFence(request.RaftId, reply.Fence); err != nil {
					return err
				}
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
	return reply, nil
}
