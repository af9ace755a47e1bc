package consensus

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// The values of Health.State.
const (
	// StateStarting: the replica is checking its disk against its peers.
	StateStarting = "starting"
	// StateRecovering: it is joining or catching up as a learner, or waits for disk space.
	StateRecovering = "recovering"
	// StateServing: it is a voter. It may still lack a leader.
	StateServing = "serving"
	// StateRemoved: it is no longer a member. It stops once a majority has stored that.
	StateRemoved = "removed"
	// StateFailed: it has stopped after a fatal error or Close.
	StateFailed = "failed"
)

// Health is the part of Status that decides whether a replica can serve a request.
type Health struct {
	State string
	// LeaderID is the leader's node ID, or 0.
	LeaderID uint64
	// LeaderlessSince is zero while there is a leader that this node can call.
	LeaderlessSince time.Time
	// IsLagging is true if a committed entry recently waited over maxLagIntervals, by default a second, to be applied here,
	// or if this node is persistently far slower than its peers.
	IsLagging bool
}

// Status is a replica's view of itself and the cluster.
type Status struct {
	Health
	Term         uint64
	AppliedIndex uint64
	// StateHash is the hexadecimal hash of all writes through AppliedIndex.
	StateHash string
	Members   []Member
	Alarms    []string
}

// view is an immutable publication of the loop's state for other goroutines.
type view struct {
	replaced chan struct{} // closed when a newer view is published

	session   *session // nil after stopCause
	stopCause error

	state               string
	leaderNodeID        uint64
	leaderlessSince     time.Time
	term                uint64
	isLagging           bool
	isLeaderUnreachable bool
	membership          *wire.Membership
	alarms              []string
	leadership          context.Context // nil unless this node leads
}

// publishView is called by one goroutine at a time: the loop or, between
// sessions, the supervisor.
func (r *Replica) publishView(next *view) {
	previous := r.view.Load()
	next.replaced = make(chan struct{})
	if next.leaderNodeID == 0 || next.isLeaderUnreachable {
		if next.leaderlessSince = previous.leaderlessSince; next.leaderlessSince.IsZero() {
			next.leaderlessSince = time.Now()
		}
	}
	r.view.Store(next)
	close(previous.replaced)
}

func (r *Replica) publishStop(state string, cause error) {
	previous := r.view.Load()
	r.publishView(&view{
		state: state, stopCause: cause, alarms: []string{cause.Error()},
		term: previous.term, membership: previous.membership,
	})
}

// waitForView returns the first current view that satisfies isExpected.
func (r *Replica) waitForView(ctx context.Context, isExpected func(*view) bool) (*view, error) {
	for {
		current := r.view.Load()
		if isExpected(current) {
			return current, nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-r.openContext.Done():
			return nil, errClosed
		}
	}
}

func (v *view) getHealth() Health {
	return Health{State: v.state, LeaderID: v.leaderNodeID, LeaderlessSince: v.leaderlessSince, IsLagging: v.isLagging}
}

// GetHealth returns the current health. Unlike GetStatus it does not allocate.
func (r *Replica) GetHealth() Health { return r.view.Load().getHealth() }

// GetStatus returns the current status without taking a lock.
func (r *Replica) GetStatus() Status {
	current, applied := r.view.Load(), r.applied.Load()
	status := Status{
		Health:       current.getHealth(),
		Term:         current.term,
		AppliedIndex: applied.GetPosition().GetIndex(),
		StateHash:    fmt.Sprintf("%016x", applied.GetStateHash()),
		Members:      make([]Member, len(current.membership.GetMembers())),
		Alarms:       append([]string(nil), current.alarms...),
	}
	for index, member := range current.membership.GetMembers() {
		status.Members[index] = Member{
			NodeID: member.NodeId, PeerAddress: member.PeerAddress, Voter: member.VoterId != 0, Recovering: member.LearnerId != 0,
		}
	}
	return status
}

// publishState makes the loop's state visible, and then wakes the readers.
func (s *session) publishState() {
	s.Replica.applied.Store(s.applied)
	status := s.raft.BasicStatus()
	s.leadership.updateLeadership(&status)
	next := view{
		session: s, state: s.computeState(), leaderNodeID: extractNodeID(status.Lead), term: status.GetTerm(),
		membership: s.membership, leadership: s.leadership.termContext, isLagging: s.lag.isLagging() || s.outliers.isDegraded,
		isLeaderUnreachable: s.leadership.isLeaderUnreachable,
	}
	if len(s.alarms.texts) > 0 {
		next.alarms = slices.Sorted(maps.Values(s.alarms.texts))
	}
	current := s.view.Load()
	isNewLeader := next.leaderNodeID != current.leaderNodeID || next.term != current.term
	if isNewLeader && next.leaderNodeID != 0 {
		s.options.Logger.Info("leader elected", "leader", next.leaderNodeID, "term", next.term)
		s.metrics.leaderChanges.Inc()
		clear(s.outbox.proposers)
		s.proposals.requeueSentBefore(time.Now())
		s.reads.retryIfSentBefore(time.Now())
	}
	if isNewLeader || current.session != s || next.state != current.state || next.membership != current.membership ||
		next.isLeaderUnreachable != current.isLeaderUnreachable ||
		next.leadership != current.leadership || next.isLagging != current.isLagging || !slices.Equal(next.alarms, current.alarms) {
		s.publishView(new(next))
	}
	s.reads.releaseThrough(s.applied.Position)
}

func (s *session) computeState() string {
	switch {
	case s.recovery.isRemoved():
		return StateRemoved
	case !s.recovery.check.IsAdmitted:
		return StateStarting
	case s.isPromoted.Load():
		return StateServing
	default:
		return StateRecovering
	}
}
