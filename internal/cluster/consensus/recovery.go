package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus/store"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// recovery protects Raft from a rollback of this node's disk, which looks
// valid from inside. Every start polls the peers before Raft may run, and
// assumes that the disk has forgotten whatever the answers allow:
//
//   - Each peer stores a fence, and drops the messages of earlier incarnations
//     from then on. So no forgotten vote or acknowledgment arrives later.
//   - Terms and logs are taken from a second round of polls. Until the last fence
//     was stored, a forgotten acknowledgment could still complete a quorum.
//   - If a peer knows something that the disk should hold and does not, the
//     disk is contradicted. The node discards it and rejoins under a new Raft ID.
//   - The node abstains in the highest reported term, in which it may have voted.
//   - It supports no candidate whose log is behind the best reported one, the
//     floor, because it may have acknowledged all of that log. It polls again
//     while it is behind the floor, since the peer that reported the floor may crash.
//
// models/recovery checks these rules, and that each is needed.
type recovery struct {
	*core
	loop       recoveryLoop
	leadership *leadership
	history    *historyChecker
	// hasBadChecksum: the store dropped a record that may have been acknowledged, and the log has not reached the floor since.
	hasBadChecksum bool
	startTime      time.Time
	isFenced       bool // the first round of polls is complete
	isAdmitted     bool
	floor          *wire.Position
	suffix         logSuffix                    // fetched after the latest round of polls
	fences         map[uint64]*wire.Incarnation // by Raft ID
	answers        map[uint64]pollAnswer        // the latest, by node ID
	// newest is the latest membership known, which may not be applied here yet.
	newest *wire.Membership
	// unverified lists the peers that were silent at admission, and still are.
	unverified []uint64
	// leaderHint is the leader that a peer last reported.
	leaderHint uint64
}

// recoveryLoop is what recovery needs of the session.
type recoveryLoop interface {
	adoptMembership(membership *wire.Membership)
	runAfterAppends(task func() error)
	drainWorkers() error
}

type pollAnswer struct {
	*wire.PollReply
	receivedAt time.Time
}

func newRecovery(c *core, loop recoveryLoop, leadership *leadership, history *historyChecker, contents *store.Contents) *recovery {
	// An empty store has a new Raft ID, so it has nothing to forget.
	isEmpty := contents.Membership.Index == 0
	return &recovery{
		core:           c,
		loop:           loop,
		leadership:     leadership,
		history:        history,
		hasBadChecksum: contents.HasBadChecksum,
		startTime:      time.Now(),
		isFenced:       isEmpty,
		isAdmitted:     isEmpty,
		fences:         contents.Fences,
		answers:        map[uint64]pollAnswer{},
	}
}

// isBelowFloor reports whether message asks for a vote for a log behind the floor, or is this node's vote for its own such log.
func (r *recovery) isBelowFloor(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return (&wire.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}).IsBehind(r.floor)
	case raftpb.MsgPreVoteResp:
		return message.GetFrom() == message.GetTo() && r.store.GetLastPosition().IsBehind(r.floor)
	default:
		return false
	}
}

// isAcceptable reports whether Raft may see a peer's message.
func (r *recovery) isAcceptable(message *raftpb.Message, incarnationNumber uint64) bool {
	return r.isAdmitted && message.GetTo() == r.raftID && !r.isBelowFloor(message) && r.isFromMember(message) &&
		incarnationNumber >= r.fences[message.GetFrom()].GetNumber() && !r.history.hasConflict(message.GetFrom())
}

// isFromMember reports whether the sender is in the applied or the newest membership. A node learns of a new leader by a poll.
func (r *recovery) isFromMember(message *raftpb.Message) bool {
	nodeID := extractNodeID(message.GetFrom())
	return r.newest.GetIndex() == 0 || r.newest.FindMember(nodeID) != nil || r.membership.FindMember(nodeID) != nil ||
		slices.Contains(r.membership.OutgoingVoterIds, message.GetFrom())
}

// checkHeartbeat detects a rollback that the polls missed. A heartbeat commits
// only what this node has acknowledged, and Raft panics if that is not in the log.
func (r *recovery) checkHeartbeat(message *raftpb.Message) error {
	lastIndex, _ := r.store.Log.LastIndex()
	if message.GetCommit() > lastIndex && message.GetTerm() >= r.raft.BasicStatus().GetTerm() {
		return fmt.Errorf("%w: the leader holds an acknowledgment of index %d, but the log ends at %d",
			errContradicted, message.GetCommit(), lastIndex)
	}
	return nil
}

// runPolls polls for as long as the session lasts, whenever there is a reason.
func (r *recovery) runPolls() {
	request := &wire.PollRequest{RaftId: r.raftID, Incarnation: r.incarnation}
	var replies map[uint64]*wire.PollReply
	var suffix logSuffix
	for {
		var targets []uint64
		var floor *wire.Position
		delay, needsSuffix := electionTimeout, false
		err := r.runOnLoop(r.ctx, func() error {
			r.suffix = suffix
			if err := r.processAnswers(replies); err != nil {
				r.stop(err)
				return err
			}
			needsSuffix, floor = r.isFenced && !r.isAdmitted, r.floor
			request.Membership, request.History = r.membership, r.history.describeHistory()
			if targets = r.listPollTargets(); !r.isAdmitted || r.membership.Index == 0 {
				delay = heartbeatInterval
			}
			return nil
		})
		if err != nil || (replies != nil && !syncutil.Sleep(r.ctx, delay)) {
			return
		}
		replies = callPeers[wire.PollReply](r.core, targets, pollMethod, request)
		if suffix = (logSuffix{}); needsSuffix {
			// The end of the log does not change before admission.
			suffix = r.fetchSuffix(r.findSuffixSource(replies, request.Membership), r.store.GetLastPosition())
		} else if r.store.GetLastPosition().IsBehind(floor) && time.Since(r.startTime) > suffixRelayDelay {
			r.relaySuffix(replies, request.Membership, floor)
		}
	}
}

// listSilentPeers returns the peers that have not answered this incarnation.
func (r *recovery) listSilentPeers() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.listPeerAddresses())), func(nodeID uint64) bool {
		return r.answers[nodeID].PollReply != nil
	})
}

// listPollTargets returns every peer while this node lacks a leader that it
// can call, since it may have missed a membership change, is behind the floor, is removed, or knows of a conflicting history.
func (r *recovery) listPollTargets() []uint64 {
	if !r.hasReachableLeader() || r.store.GetLastPosition().IsBehind(r.floor) || r.isRemoved() || len(r.history.listConflicts(r.newest)) > 0 || r.history.hasUnconfirmedConflict {
		r.history.hasUnconfirmedConflict = false
		return slices.Collect(maps.Keys(r.listPollAddresses()))
	}
	targets := r.listSilentPeers()
	// A follower that ignores its leader may not know the leader's address, which the poll carries.
	r.visitLivePeers(func(raftID uint64, _ tracker.Progress) {
		if nodeID := extractNodeID(raftID); !r.leadership.hasRecentContact(raftID) && !slices.Contains(targets, nodeID) {
			targets = append(targets, nodeID)
		}
	})
	// With TLS, such a follower can also refuse the control connection, which makes it unreachable.
	for nodeID := range r.listPeerAddresses() {
		if r.isLeader() && !r.options.Transport.IsReachable(nodeID) && !slices.Contains(targets, nodeID) {
			targets = append(targets, nodeID)
		}
	}
	return targets
}

func (r *recovery) hasReachableLeader() bool {
	return r.options.Transport.IsReachable(extractNodeID(r.raft.BasicStatus().Lead))
}

// processAnswers returns an error if the session must end.
func (r *recovery) processAnswers(replies map[uint64]*wire.PollReply) error {
	for nodeID, reply := range replies {
		r.history.compareHistory(reply.RaftId, reply.History)
		if err := r.checkPeerMembership(reply.RaftId, reply.Membership); err != nil {
			return err
		}
		if r.history.hasConflict(reply.RaftId) {
			continue
		}
		if err := r.checkAnswer(reply); err != nil {
			return fmt.Errorf("%w (reported by node %d)", err, nodeID)
		}
		r.answers[nodeID] = pollAnswer{reply, time.Now()}
		r.leaderHint = cmp.Or(reply.LeaderNodeId, r.leaderHint)
		r.loop.adoptMembership(reply.Membership)
	}
	if err := r.history.checkConflicts(r.newest); err != nil {
		return err
	}
	if r.isRemovalDurable() {
		return errRemoved
	}
	switch term, floor, isSufficient := r.summarizeAnswers(); {
	case !isSufficient:
	case !r.isFenced:
		r.isFenced = true
		clear(r.answers)
	case !r.isAdmitted:
		r.floor, r.unverified = floor, r.listSilentPeers()
		if err := r.admitDisk(term); err != nil {
			return err
		}
	case floor.IsBehind(r.floor):
		r.floor = floor
	}
	if r.hasBadChecksum && r.isAdmitted && !r.store.GetLastPosition().IsBehind(r.floor) {
		r.hasBadChecksum = false
		r.loop.runAfterAppends(r.store.ClearBadChecksum)
	}
	r.updateDiskAlarm()
	return nil
}

func (r *recovery) updateDiskAlarm() {
	silent := r.listSilentPeers()
	r.unverified = slices.DeleteFunc(r.unverified, func(nodeID uint64) bool { return !slices.Contains(silent, nodeID) })
	alarm := ""
	switch isWaiting := !r.isAdmitted && time.Since(r.startTime) > recoveryGrace+electionTimeout; {
	case isWaiting && r.hasBadChecksum:
		alarm = fmt.Sprintf("the log ended in a bad checksum, so this node does not count its own disk, and waits for nodes %v", silent)
	case isWaiting:
		alarm = fmt.Sprintf("waiting for nodes %v, which answer only if they reach this process at %s",
			silent, r.newest.FindMember(r.options.NodeID).GetPeerAddress())
	case len(r.unverified) > 0:
		alarm = fmt.Sprintf("started without an answer from nodes %v, so a rollback of this disk may be undetected", r.unverified)
	}
	r.alarms.setAlarm(unverifiedDiskAlarm, alarm)
}

// checkAnswer looks for proof that the disk is stale. It must never fail for a
// disk that kept its writes, however old the answer is.
func (r *recovery) checkAnswer(reply *wire.PollReply) error {
	if reply.Membership.GetIndex() > r.membership.Index && r.membership.Index > 0 {
		if err := r.checkOwnMembership(reply.Membership); err != nil {
			return err
		}
	}
	if !proto.Equal(reply.Fence, r.incarnation) {
		return fmt.Errorf("%w: it starts incarnation %d, but incarnation %d has already run",
			errContradicted, r.incarnation.Number, reply.Fence.GetNumber())
	}
	if reply.Match.GetIndex() > 0 && !r.holdsAcknowledged(reply.Term, reply.Match) {
		return fmt.Errorf("%w: it lacks entry %d, which this node acknowledged in term %d", errContradicted, reply.Match.Index, reply.Term)
	}
	return nil
}

// holdsAcknowledged reports whether the disk is consistent with having
// acknowledged match to the leader of leaderTerm.
func (r *recovery) holdsAcknowledged(leaderTerm uint64, match *wire.Position) bool {
	status, last := r.raft.BasicStatus(), r.store.GetLastPosition()
	switch {
	case status.GetTerm() != leaderTerm:
		// A later leader may have overwritten the entry.
		return status.GetTerm() > leaderTerm
	case match.Index <= status.GetCommit():
		return true
	case last.Term == leaderTerm:
		return match.Index <= last.Index
	default:
		term, err := r.store.Log.Term(match.Index)
		return err == nil && term == match.Term
	}
}

// checkOwnMembership returns an error if membership, which is at least as new
// as the applied one, has this node with another disk.
func (r *recovery) checkOwnMembership(membership *wire.Membership) error {
	if member := membership.FindMember(r.options.NodeID); member != nil && member.GetCurrentID() != r.raftID {
		return fmt.Errorf("%w: the cluster has replaced its Raft ID %x", errContradicted, r.raftID)
	}
	return nil
}

func (r *recovery) isRemoved() bool {
	return r.membership.Index > 0 && r.newest.FindMember(r.options.NodeID) == nil
}

// isRemovalDurable reports whether this node may stop. Raft adopts a configuration when it is applied,
// which is not synced, so after a power loss the other voters can need this node's vote again.
func (r *recovery) isRemovalDurable() bool {
	return r.isRemoved() && r.newest.HasMajority(func(member *wire.Member) bool {
		return r.answers[member.NodeId].GetMembership().GetIndex() >= r.newest.Index
	})
}

// summarizeAnswers returns the highest term and the best log among the recent
// answers. They suffice if they come from all peers or, after the grace
// period, from a majority of the voters.
func (r *recovery) summarizeAnswers() (term uint64, floor *wire.Position, isSufficient bool) {
	isRecent := func(nodeID uint64) bool {
		return nodeID == r.options.NodeID || time.Since(r.answers[nodeID].receivedAt) < recoveryGrace
	}
	isComplete := true
	for nodeID := range r.listPeerAddresses() {
		answer := r.answers[nodeID]
		term = max(term, answer.GetTerm())
		if !isRecent(nodeID) {
			isComplete = false
			continue
		}
		// Only a node that can campaign may set the floor, or none could win.
		isVoter := isVoterIn(answer.Membership, answer.RaftId) && isVoterIn(r.newest, answer.RaftId)
		if last := r.trimUncommitted(answer.Last); isVoter && floor.IsBehind(last) {
			floor = last
		}
	}
	if r.isSoleVoter() && time.Since(r.startTime) < soleVoterStartDelay {
		return term, floor, false
	}
	isPastGrace := time.Since(r.startTime) >= recoveryGrace
	hasMajority := r.newest.HasMajority(func(member *wire.Member) bool { return isRecent(member.NodeId) })
	// Unless the intact disks that answered intersect every majority, a dropped entry may be committed and in no answer.
	mayMissEntry := r.hasBadChecksum && !r.isSoleVoter() && r.newest.HasMajority(func(member *wire.Member) bool {
		answer := r.answers[member.NodeId]
		return !isRecent(member.NodeId) || answer.GetRaftId() != member.VoterId || answer.GetHasBadChecksum()
	})
	return term, floor, isComplete || (isPastGrace && hasMajority && !mayMissEntry)
}

// trimUncommitted returns last without the entries that the leader of its term never committed. If a later
// leader has committed them, a majority holds an entry of that later term, which sets a higher floor.
func (r *recovery) trimUncommitted(last *wire.Position) *wire.Position {
	for _, answer := range r.answers {
		if final := answer.FinalCommit; final != nil && final.Term == last.GetTerm() && final.IsBehind(last) {
			return final
		}
	}
	return last
}

// admitDisk starts Raft, with its vote in highestTerm used up.
func (r *recovery) admitDisk(highestTerm uint64) error {
	if err := r.loop.drainWorkers(); err != nil {
		return err
	}
	state := r.store.GetHardState()
	if highestTerm > state.GetTerm() || state.GetVote() == raft.None {
		state = &raftpb.HardState{Term: new(max(highestTerm, state.GetTerm())), Vote: new(r.raftID), Commit: state.Commit}
		if err := r.store.SaveHardState(state); err != nil {
			return err
		}
	}
	if err := r.appendSuffix(r.suffix.trimToFloor(r.floor)); err != nil {
		return err
	}
	r.buildRaft()
	r.isAdmitted = true
	r.loop.adoptMembership(r.membership) // Drops the configured peers that are not members.
	if len(r.membership.Members) == 1 {
		return r.raft.Campaign()
	}
	return nil
}
