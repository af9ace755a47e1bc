package consensus

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// handlePoll fences the requester and reports this node's state. It also works before admission, so that a whole cluster can restart.
// The transport has confirmed the requester. A fence for a process on a copy of the disk would exclude the member.
func (r *recovery) handlePoll(ctx context.Context, fromNodeID uint64, request *wire.PollRequest) (*wire.PollReply, error) {
	if extractNodeID(request.RaftId) != fromNodeID || request.Incarnation == nil {
		return nil, fmt.Errorf("poll from node %d has Raft ID %x or lacks an incarnation", fromNodeID, request.RaftId)
	}
	return r.buildReply(ctx, fromNodeID, func(reply *wire.PollReply) func() error {
		isNewer := request.Incarnation.Number > r.fences.stored[request.RaftId].GetNumber()
		if isNewer {
			r.fences.noteIncarnation(request.RaftId, request.Incarnation.Number)
			r.fences.stored[request.RaftId] = request.Incarnation
		}
		if reply.Fence = r.fences.stored[request.RaftId]; proto.Equal(reply.Fence, request.Incarnation) {
			r.history.compareHistory(request.RaftId, request.History)
		}
		status, appliedIndex, check := r.raft.Status(), r.applied.Position.GetIndex(), r.check
		reply.Term, reply.FinalCommit = status.GetTerm(), r.leadership.finalCommit
		reply.Match = &wire.Position{Index: status.Progress[request.RaftId].Match}
		return func() (err error) {
			last := r.store.GetLastPosition()
			reply.Last, reply.HasLostCommits = check.DescribeLog(last)
			reply.Match.Term, _ = r.store.Log.Term(reply.Match.Index)
			if reply.PendingMemberships, err = r.listLoggedMemberships(appliedIndex+1, last.Index); err != nil || !isNewer {
				return err
			}
			return r.store.SaveFence(request.RaftId, reply.Fence)
		}
	})
}

// handleDiscovery tells any node of the cluster the members and the leader. It changes nothing.
func (r *recovery) handleDiscovery(ctx context.Context, fromNodeID uint64) (*wire.PollReply, error) {
	return r.buildReply(ctx, fromNodeID, func(*wire.PollReply) func() error { return func() error { return nil } })
}

// buildReply runs prepare on the loop, and the task that prepare returns once the log is durable.
func (r *recovery) buildReply(ctx context.Context, fromNodeID uint64, prepare func(*wire.PollReply) func() error) (*wire.PollReply, error) {
	reply, done := &wire.PollReply{RaftId: r.raftID}, make(chan struct{})
	err := r.runOnLoop(ctx, func() error {
		complete := prepare(reply)
		reply.Membership, reply.History = r.membership, r.history.describeHistory()
		reply.LeaderNodeId = extractNodeID(r.raft.BasicStatus().Lead)
		r.loop.runAfterAppends(func() error {
			err := complete()
			// A removed node stops on the strength of reply.Membership.
			if err == nil && reply.Membership.Index > 0 && reply.Membership.FindMember(fromNodeID) == nil {
				err = r.store.Sync()
			}
			if err == nil {
				close(done)
			}
			return err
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

// listLoggedMemberships returns the memberships that the entries from firstIndex to lastIndex propose.
func (c *core) listLoggedMemberships(firstIndex, lastIndex uint64) (memberships []*wire.Membership, _ error) {
	// After a compaction the entries are applied, which the next poll reports.
	for _, entry := range c.listEntries(firstIndex, lastIndex) {
		if entry.GetType() != raftpb.EntryConfChangeV2 {
			continue
		}
		change, membership, err := decodeConfChange(entry)
		if err != nil {
			return nil, err
		}
		if !change.LeaveJoint() {
			memberships = append(memberships, membership)
		}
	}
	return memberships, nil
}
