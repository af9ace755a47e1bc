package consensus

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// maxSlowDiskScore is in heartbeat intervals; see checkLeaderDisk.
	maxSlowDiskScore = 30
	// contestedTickCount divides the election timeout after a split vote.
	contestedTickCount = 4
)

// WaitForLeadership blocks until this node leads and has applied every entry
// of earlier terms. The returned context ends when the node stops leading.
func (r *Replica) WaitForLeadership(ctx context.Context) (context.Context, error) {
	current, err := r.waitForView(ctx, func(v *view) bool { return v.leadership != nil && v.leadership.Err() == nil })
	if err != nil {
		return nil, err
	}
	return current.leadership, nil
}

// TransferLeadership returns once this node does not lead. It returns nil at
// once if no other voter is reachable.
func (r *Replica) TransferLeadership(ctx context.Context) error {
	for current := r.view.Load(); current.leaderNodeID == r.options.NodeID; current = r.view.Load() {
		hasSuccessor := false
		err := current.session.runOnLoop(ctx, func() error {
			hasSuccessor = current.session.beginTransfer()
			return nil
		})
		if err != nil || !hasSuccessor {
			return err
		}
		// Raft abandons a transfer after one election timeout. Waiting for the
		// new leader keeps this node's vote available for its election.
		attempt, cancel := context.WithTimeout(ctx, electionTimeout)
		_, err = r.waitForView(attempt, func(v *view) bool { return v.leaderNodeID != 0 && v.leaderNodeID != r.options.NodeID })
		cancel()
		if errors.Is(err, errClosed) {
			return err
		}
	}
	return nil
}

// beginTransfer starts a transfer to the reachable voter with the longest log,
// and reports whether there is one.
func (s *session) beginTransfer() bool {
	var successor, bestMatch uint64
	s.visitLivePeers(func(raftID uint64, progress tracker.Progress) {
		if !progress.IsLearner && progress.Match > bestMatch {
			successor, bestMatch = raftID, progress.Match
		}
	})
	if successor != raft.None {
		s.raft.TransferLeader(successor)
	}
	return successor != raft.None
}

// tickRaft advances Raft's clock, faster for a candidate that was refused a
// vote. With a bare majority running, one refusal loses the election, but Raft
// waits for the stopped voters' answers.
func (s *session) tickRaft() {
	tickCount := 1
	if status := s.raft.BasicStatus(); status.RaftState == raft.StateCandidate && status.GetTerm() == s.contestedTerm {
		tickCount = contestedTickCount
	}
	for range tickCount {
		s.raft.Tick()
	}
}

// checkLeaderDisk transfers leadership away from a disk that is persistently
// slower than the quorum's. Followers commit without it, but the leader cannot
// apply, which delays its own work. The test is relative, so that disks that
// are all slow cause no transfers.
func (s *session) checkLeaderDisk() {
	isSlow := s.appender.isBusy && time.Since(s.appender.busySince) > heartbeatInterval
	if !isSlow || !s.isLeader() || s.raft.BasicStatus().GetCommit() <= s.store.GetLastPosition().Index {
		s.slowDiskScore = max(s.slowDiskScore-1, 0)
	} else if s.slowDiskScore++; s.slowDiskScore >= maxSlowDiskScore {
		s.slowDiskScore = 0
		s.options.Logger.Warn("transferring leadership because the local disk is slower than the quorum's")
		s.beginTransfer()
	}
}

// visitLivePeers visits the leader's progress for each reachable peer's current disk.
func (s *session) visitLivePeers(visit func(raftID uint64, progress tracker.Progress)) {
	if !s.isLeader() {
		return
	}
	s.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		nodeID := extractNodeID(raftID)
		if raftID != s.raftID && s.membership.FindMember(nodeID).GetCurrentID() == raftID && s.options.Transport.IsReachable(nodeID) {
			visit(raftID, progress)
		}
	})
}

func (s *session) isLeader() bool { return s.raft.BasicStatus().RaftState == raft.StateLeader }

// updateLeadership starts or ends the leadership context to match status.
func (s *session) updateLeadership(status *raft.BasicStatus) {
	isLeading := status.RaftState == raft.StateLeader && s.applied.Position.GetTerm() == status.GetTerm()
	if s.leadership != nil && (!isLeading || s.leadershipTerm != status.GetTerm()) {
		s.endLeadership()
		s.leadership = nil
	}
	if s.leadership == nil && isLeading {
		s.leadership, s.endLeadership = context.WithCancel(s.ctx)
		s.leadershipTerm = status.GetTerm()
	}
}
