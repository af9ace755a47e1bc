package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
	"github.com/acfl/acfl/internal/cluster/transport"
)

const (
	// A membership change is retried after 1/retryDelayDivisor of the time for which it has failed, up to maxRetryDelay.
	retryDelayDivisor = 2
	maxRetryDelay     = 10 * time.Second
)

var (
	// ErrCannotPrepare, if PrepareToReconfigure wraps it, rejects the change instead of retrying it.
	ErrCannotPrepare = errors.New("the data cannot be prepared for other voters")

	errNotLeader     = errors.New("this node is not the leader")
	errNoQuorumAfter = errors.New("the reachable voters would not be a majority")
)

// computeRetryDelay backs off, because PrepareToReconfigure writes to every node's disk in each attempt.
func (t timeouts) computeRetryDelay(startTime time.Time) time.Duration {
	return min(max(t.heartbeatInterval, time.Since(startTime)/retryDelayDivisor), maxRetryDelay)
}

// AddMember registers a node. That node starts with an empty directory,
// catches up as a learner and becomes a voter by itself. Repeating the call
// has no effect.
func (r *Replica) AddMember(ctx context.Context, nodeID uint64, peerAddress string) error {
	return r.changeMembership(ctx, &wire.ChangeRequest{Type: wire.ChangeRequest_ADD, NodeId: nodeID, PeerAddress: peerAddress})
}

// RemoveMember removes a node, unless the reachable voters that remain would
// not be a majority. A node that removes itself loses its connections, and so
// cannot wait for CompleteRemoval.
func (r *Replica) RemoveMember(ctx context.Context, nodeID uint64) error {
	return r.removeMember(ctx, nodeID, false)
}

// RemoveLostMember is RemoveMember without PrepareToReconfigure and CompleteRemoval, for a node that the leader cannot reach.
func (r *Replica) RemoveLostMember(ctx context.Context, nodeID uint64) error {
	return r.removeMember(ctx, nodeID, true)
}

func (r *Replica) removeMember(ctx context.Context, nodeID uint64, isLost bool) error {
	if err := r.WaitForRead(ctx); err != nil {
		return err
	}
	// The leader cannot check this: for it, an absent node is a retry.
	if r.view.Load().membership.FindMember(nodeID) == nil {
		return fmt.Errorf("%w: %w", ErrRejected, newNonMemberError(nodeID))
	}
	return r.changeMembership(ctx, &wire.ChangeRequest{Type: wire.ChangeRequest_REMOVE, NodeId: nodeID, IsLost: isLost})
}

// ReplaceMember moves a node ID to peerAddress. The machine there may have the
// node's disk, or an empty one, with which it rejoins by itself.
func (r *Replica) ReplaceMember(ctx context.Context, nodeID uint64, peerAddress string) error {
	return r.changeMembership(ctx, &wire.ChangeRequest{Type: wire.ChangeRequest_REPLACE, NodeId: nodeID, PeerAddress: peerAddress})
}

// changeMembership retries request until the leader fulfils or rejects it.
func (r *Replica) changeMembership(ctx context.Context, request *wire.ChangeRequest) error {
	for startTime := time.Now(); ; {
		s, err := r.getSession()
		if errors.Is(err, errRemoved) && request.Type == wire.ChangeRequest_REMOVE && request.NodeId == r.options.NodeID {
			return nil
		} else if err != nil {
			return err
		}
		err = s.reconfigurer.sendChange(ctx, request)
		if err == nil && request.NodeId != r.options.NodeID {
			// Make the change visible to this node's GetStatus.
			return r.WaitForRead(ctx)
		} else if err == nil || errors.Is(err, ErrRejected) {
			return err
		}
		if !syncutil.Sleep(ctx, r.computeRetryDelay(startTime)) {
			return fmt.Errorf("%w (last attempt: %w)", ctx.Err(), err)
		}
	}
}

// reconfigurer sends membership changes to the leader, and carries them out there.
type reconfigurer struct {
	*core
	recovery     *recovery
	preparations preparationTracker
}

// sendChange makes one attempt at the presumed leader.
func (c *reconfigurer) sendChange(ctx context.Context, request *wire.ChangeRequest) error {
	var leaderNodeID uint64
	err := c.runOnLoop(ctx, func() error {
		leaderNodeID = extractNodeID(c.raft.BasicStatus().Lead)
		if !c.options.Transport.IsReachable(leaderNodeID) {
			leaderNodeID = c.recovery.leaderHint
		}
		if leaderNodeID == 0 {
			return errors.New("no leader is known")
		}
		return nil
	})
	reply := &wire.ChangeReply{}
	if err == nil {
		err = transport.CallProto(ctx, c.options.Transport, leaderNodeID, changeMethod, request, reply)
	}
	if err == nil && reply.Rejection != "" {
		return fmt.Errorf("%w: %s", ErrRejected, reply.Rejection)
	}
	return err
}

// handleChange runs on the leader. Concurrent requests need no lock: a plan is
// proposed only on the membership that it was made from, and is made again otherwise.
func (c *reconfigurer) handleChange(ctx context.Context, fromNodeID uint64, request *wire.ChangeRequest) (*wire.ChangeReply, error) {
	leadership := c.view.Load().leadership
	if leadership == nil {
		return nil, errNotLeader
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(leadership, cancel)()
	// A deposed leader must not answer from its old membership.
	if err := c.WaitForRead(ctx); err != nil {
		return nil, err
	}
	for {
		settled, err := c.waitForView(ctx, func(v *view) bool { return !v.membership.IsJoint() })
		if err != nil {
			return nil, err
		}
		current := settled.membership
		next, err := planChange(current, request)
		if err == nil && proto.Equal(next, current) {
			// A node that restarts without knowing that the change is committed
			// needs the previous quorum. The commit index is stored only along
			// with entries, so one more entry makes the change final.
			_, err := c.submitProposal(ctx, &wire.Command{IsBarrier: true}, false)
			if err == nil && request.Type == wire.ChangeRequest_REMOVE && !request.IsLost && c.options.CompleteRemoval != nil {
				err = c.options.CompleteRemoval(ctx)
			}
			return &wire.ChangeReply{}, err
		}
		// This follows the case above, because the sender can be removed after its change took effect.
		if err == nil && current.FindMember(fromNodeID) == nil {
			err = fmt.Errorf("node %d is not a member", fromNodeID)
		}
		if err == nil && request.IsLost && c.options.Transport.IsReachable(request.NodeId) {
			err = fmt.Errorf("node %d is running, so it is not lost; stop it first", request.NodeId)
		}
		if err != nil {
			return &wire.ChangeReply{Rejection: err.Error()}, nil
		}
		if err = c.checkQuorumAfter(ctx, current, next, request); err == nil {
			err = c.prepareChange(ctx, current, next, request)
		}
		if err == nil {
			// The preparation can take minutes, in which a voter may have failed.
			err = c.checkQuorumAfter(ctx, current, next, request)
		} else if errors.Is(err, ErrNeedsAnnouncement) {
			next, err = copyWithAnnouncement(current, true), nil
		}
		if errors.Is(err, errNoQuorumAfter) || errors.Is(err, ErrCannotPrepare) {
			return &wire.ChangeReply{Rejection: err.Error()}, nil
		} else if err != nil {
			return nil, err
		}
		if err := c.proposeChange(ctx, current, next); err != nil {
			return nil, err
		}
	}
}

// checkQuorumAfter refuses an operator's change that would stop the cluster. A voter counts only if its Raft ID
// acknowledges a new entry: the process at its address may have an empty or full disk, or may not run Raft yet.
func (c *reconfigurer) checkQuorumAfter(ctx context.Context, current, next *wire.Membership, request *wire.ChangeRequest) error {
	if request.Type != wire.ChangeRequest_REMOVE && request.Type != wire.ChangeRequest_REPLACE {
		return nil
	}
	earlierIndex := c.store.GetLastPosition().Index
	if _, err := c.submitProposal(ctx, &wire.Command{IsBarrier: true}, false); err != nil {
		return err
	}
	for deadline := time.Now().Add(c.voterCheckTimeout); ; {
		err := c.runOnLoop(ctx, func() error {
			if !c.isLeader() {
				return errNotLeader
			}
			if c.membership != current {
				return nil // An earlier attempt may have taken effect. proposeChange drops this plan.
			}
			progress := c.raft.Status().Progress
			if next.HasMajority(func(member *wire.Member) bool {
				return member.NodeId != request.NodeId && member.LearnerId == 0 &&
					c.options.Transport.IsReachable(member.NodeId) && progress[member.VoterId].Match > earlierIndex
			}) {
				return nil
			}
			return fmt.Errorf("without node %d, %w of %v", request.NodeId, errNoQuorumAfter, next.ListVoterNodes())
		})
		if !errors.Is(err, errNoQuorumAfter) || time.Now().After(deadline) {
			return err
		}
		if !syncutil.Sleep(ctx, c.electionTimeout/electionTicks) {
			return ctx.Err()
		}
	}
}

func (c *reconfigurer) prepareChange(ctx context.Context, current, next *wire.Membership, request *wire.ChangeRequest) error {
	// A leader commits its own removal. After a transfer, a successor with worse links would return the leadership before it is prepared.
	if request.NodeId == c.options.NodeID && request.Type != wire.ChangeRequest_REMOVE {
		return cmp.Or(c.TransferLeadership(ctx), errNotLeader)
	}
	if request.Type == wire.ChangeRequest_JOIN {
		// Joining retires the node's current disk. A delayed request of an earlier disk must not do that.
		reply := &wire.ProbeReply{}
		if err := transport.CallProto(ctx, c.options.Transport, request.NodeId, probeMethod, &wire.ProbeRequest{}, reply); err != nil {
			return err
		}
		if reply.RaftId != request.RaftId {
			return fmt.Errorf("node %d has Raft ID %x, expected %x", request.NodeId, reply.RaftId, request.RaftId)
		}
	}
	if c.options.PrepareToReconfigure != nil && !request.IsLost && !slices.Equal(current.ListVoterNodes(), next.ListVoterNodes()) {
		return c.preparations.runPreparation(ctx, c.options.PrepareToReconfigure)
	}
	return nil
}

// proposeChange returns once the membership has changed, or the proposal may
// have been dropped. Raft drops it while another change is unapplied.
func (c *reconfigurer) proposeChange(ctx context.Context, current, next *wire.Membership) error {
	change, err := buildConfChange(current, next)
	if err != nil {
		return err
	}
	err = c.runOnLoop(ctx, func() error {
		switch {
		case !c.isLeader():
			return errNotLeader
		case c.membership != current:
			return nil
		default:
			return c.raft.ProposeConfChange(change)
		}
	})
	if err != nil {
		return err
	}
	attempt, cancel := context.WithTimeout(ctx, c.electionTimeout)
	defer cancel()
	_, _ = c.waitForView(attempt, func(v *view) bool { return v.membership != current })
	return ctx.Err()
}

// retryJointExit proposes to leave a joint configuration. Raft does that only when it applies
// an entry, and drops the proposal during a leadership transfer. A redundant one becomes an empty entry.
func (c *reconfigurer) retryJointExit() {
	if c.membership.IsJoint() && c.isLeader() {
		_ = c.raft.ProposeConfChange(&raftpb.ConfChangeV2{})
	}
}
