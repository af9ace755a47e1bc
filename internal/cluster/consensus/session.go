package consensus

import (
	"cmp"
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"

	"github.com/acfl/acfl/internal/cluster/consensus/restart"
	"github.com/acfl/acfl/internal/cluster/consensus/store"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// session is the life of one incarnation on one open store. It runs the loop, which moves
// Raft's input and output between the components. A component reaches only those that it is given.
type session struct {
	*core
	log              *logWriter
	applier          *applier
	inbox            *inbox
	outbox           *outbox
	proposals        *proposalTable
	reads            *readQueue
	leadership       *leadership
	lag              *lagMeter
	outliers         *outlierDetector
	history          *historyChecker
	recovery         *recovery
	reconfigurer     *reconfigurer
	promoter         *promoter
	auditor          *auditor
	snapshotSender   *snapshotSender
	snapshotReceiver *snapshotReceiver
}

func newSession(r *Replica, opened *store.Store, contents *store.Contents, isTrusted bool) *session {
	c := newCore(r, opened, contents)
	fences := &fenceTable{core: c, stored: contents.Fences, reported: map[uint64]uint64{}}
	s := &session{
		core:           c,
		log:            newLogWriter(c),
		outbox:         newOutbox(c, fences),
		proposals:      newProposalTable(c),
		lag:            &lagMeter{core: c},
		auditor:        &auditor{core: c},
		snapshotSender: &snapshotSender{core: c},
	}
	s.leadership = &leadership{core: c, outbox: s.outbox, contactTicks: map[uint64]uint64{}}
	s.outliers = &outlierDetector{core: c, log: s.log, leadership: s.leadership}
	s.applier = &applier{core: c, hashes: &s.auditor.hashes}
	s.reads = &readQueue{core: c, leadership: s.leadership, wake: make(chan struct{}, 1), forwarded: map[uint64]*raftpb.Message{}}
	s.history = &historyChecker{core: c, conflicts: map[uint64]uint64{}}
	s.recovery = &recovery{
		core: c, loop: s, leadership: s.leadership, history: s.history, fences: fences,
		check: restart.Check{
			NodeID: r.options.NodeID, Grace: r.recoveryGrace, IsTrusted: isTrusted,
			HasLostCommits: contents.HasLostCommits, IsAdmitted: c.membership.Index == 0,
		},
		startTime: time.Now(), membershipIndexes: map[uint64]uint64{},
	}
	s.reconfigurer = &reconfigurer{core: c, recovery: s.recovery}
	s.promoter = &promoter{core: c, reconfigurer: s.reconfigurer}
	s.snapshotReceiver = &snapshotReceiver{core: c, lag: s.lag, install: s.installSnapshot, permit: semaphore.NewWeighted(1)}
	s.inbox = &inbox{
		core: c, log: s.log, outbox: s.outbox, proposals: s.proposals, leadership: s.leadership, lag: s.lag, recovery: s.recovery,
		reads: s.reads, history: s.history, envelopes: make(chan inboundEnvelope, maxInboxEnvelopes), nextProbeTicks: map[uint64]uint64{},
	}
	s.auditor.hashes.recordHash(s.applied.Position.GetIndex(), s.applied.StateHash)
	s.proposals.noteEntries(s.listEntries(s.applied.Position.GetIndex()+1, opened.GetLastPosition().Index))
	s.adoptMembership(contents.Membership)
	s.publishState()
	return s
}

// runUntilStopped returns the reason for the end of the session, with its store closed.
func (s *session) runUntilStopped() error {
	s.log.startLoop(s.lifetime, s.log.runAppendJobs)
	s.applier.startLoop(s.lifetime, s.applier.applyMessages)
	s.tasks.Go(s.recovery.runPolls)
	s.tasks.Go(s.promoter.runPromotion)
	s.tasks.Go(s.auditor.runAudits)
	s.tasks.Go(s.auditor.runScrubs)
	s.tasks.Go(s.log.runPurges)
	s.tasks.Go(s.reportDivergedStore)
	s.stop(s.runLoop())
	s.tasks.Wait()
	s.snapshotReceiver.close()
	if s.recovery.isVerified() {
		s.verifiedLast = s.store.GetLastPosition()
	}
	s.store.Close()
	if s.openContext.Err() != nil {
		return errClosed
	}
	return cmp.Or(s.store.GetFailure(), context.Cause(s.ctx))
}

func (s *session) runLoop() (err error) {
	clock := newTickClock(s.electionTimeout / electionTicks)
	defer clock.timer.Stop()
	handleDueTicks := func() {
		for range clock.takeTicks() {
			s.handleTick()
		}
	}
	for err == nil {
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case <-s.store.Failed():
			return s.store.GetFailure()
		case <-clock.wakeUps:
		case envelope := <-s.inbox.envelopes:
			handleDueTicks() // They precede the message, which restarts the election timeout.
			s.inbox.stepEnvelope(envelope)
		case next := <-s.proposals.submitted:
			s.proposals.addProposal(next)
		case <-s.reads.wake:
			s.reads.needsRequest = true
		case <-s.outbox.timer.C:
			s.flushOutbox()
		case jobs := <-s.log.results:
			s.finishAppend(jobs)
		case result := <-s.applier.results:
			err = s.finishApply(result)
		case call := <-s.calls:
			call()
		}
		handleDueTicks()
		s.processReady()
		s.scheduleFlush()
		s.publishState()
		clock.planWakeUp(s.leadership.countIdleTicks())
	}
	return err
}

func (s *session) handleTick() {
	if s.recovery.check.IsAdmitted {
		s.leadership.tickRaft()
		s.leadership.checkQuorumContact()
	}
	if s.tickCount++; s.tickCount%heartbeatTicks != 0 {
		return
	}
	s.leadership.forgetSilentLeader()
	s.leadership.isLeaderUnreachable = s.hasLeader() && !s.recovery.hasReachableLeader()
	deadline := time.Now().Add(-s.electionTimeout)
	s.proposals.requeueSentBefore(deadline)
	s.reads.retryIfSentBefore(deadline)
	s.lag.measureLag()
	if s.tickCount%electionTicks == 0 {
		s.outliers.finishWindow()
	}
	s.reconfigurer.retryJointExit()
	s.reconfigurer.expireAnnouncement()
	s.log.compactLog(s.options.LogRetentionBytes)
}

// processReady hands Raft's output to the outbox and the workers.
func (s *session) processReady() {
	for s.raft.HasReady() {
		s.dispatchReady(s.raft.Ready())
	}
	s.log.dispatchGroup()
	s.applier.dispatchGroup()
}

func (s *session) dispatchReady(ready raft.Ready) {
	if len(ready.Entries) > 0 {
		s.history.lastAppendedIndex = ready.Entries[len(ready.Entries)-1].GetIndex()
		s.proposals.noteEntries(ready.Entries)
		s.outbox.noteAppend(s.history.lastAppendedIndex)
	}
	for _, message := range ready.Messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			s.queueAppend(message)
		case raft.LocalApplyThread:
			s.applier.queue = append(s.applier.queue, message)
		default:
			s.routeMessage(message)
		}
	}
	for _, state := range ready.ReadStates {
		s.reads.resolveReads(state)
	}
}

// queueAppend spares the worker a message that changes only the commit index, as every second one of a loaded follower does.
func (s *session) queueAppend(message *raftpb.Message) {
	if s.log.isBusy || len(s.log.queue) > 0 || !s.store.AppendWithoutWrite(message) {
		s.log.queue = append(s.log.queue, appendJob{message: message})
		return
	}
	for _, response := range message.Responses {
		s.routeMessage(response)
	}
}

// routeMessage delivers an outgoing message of Raft, which may be for itself.
func (s *session) routeMessage(message *raftpb.Message) {
	switch {
	case s.recovery.isBelowFloor(message):
	case message.GetTo() == s.raftID:
		s.stepMessage(message)
	case message.GetType() == raftpb.MsgSnap:
		s.snapshotSender.beginSnapshotTransfer(message)
	default:
		s.outbox.addMessage(message)
	}
}

// scheduleFlush sends what may not wait, and sets the timer for the rest.
func (s *session) scheduleFlush() {
	// A follower's answer to a heartbeat waits for the acknowledgment of the entries that came with it, or for the next flush.
	if !s.log.isBusy || s.isLeader() {
		s.outbox.sendUrgent()
	}
	hasRequests := s.hasLeader() &&
		(len(s.proposals.unsent) > 0 || len(s.proposals.forwarded) > 0 || s.reads.needsRequest || len(s.reads.forwarded) > 0)
	if hasRequests && s.outbox.allowForwarding() {
		s.flushOutbox()
		return
	}
	if s.outbox.isScheduled || !hasRequests && !s.outbox.needsFlush && len(s.outbox.urgent) == 0 {
		return
	}
	if delay := s.outbox.reserveFlush(); delay > 0 {
		s.outbox.isScheduled = true
		s.outbox.timer.Reset(delay)
		return
	}
	s.flushOutbox()
}

func (s *session) flushOutbox() {
	s.outbox.isScheduled = false
	s.outbox.timer.Stop()
	if s.hasLeader() {
		s.proposals.flushProposals()
		s.reads.flushReads()
		s.processReady()
	}
	s.outbox.sendAll()
}

// adoptMembership records membership if it is the newest known, and updates the transport's peers.
func (s *session) adoptMembership(membership *wire.Membership) {
	addresses := s.recovery.recordMembership(membership)
	s.options.Transport.SetPeers(addresses)
	s.outbox.setPeerCount(len(addresses))
}

// runAfterAppends queues task for the time at which the durable log equals Raft's present one.
func (s *session) runAfterAppends(task func() error) {
	s.processReady()
	s.log.queueTask(task)
}

// finishAppend releases the acknowledgments and votes that waited for jobs.
func (s *session) finishAppend(jobs []appendJob) {
	s.log.finishGroup()
	for _, job := range jobs {
		for _, response := range job.message.GetResponses() {
			s.routeMessage(response)
		}
	}
}

// finishApply brings Raft and the waiters up to date with result.
func (s *session) finishApply(result *applyResult) error {
	s.applier.isBusy = false
	s.applied, s.membership = result.applied, result.membership
	s.log.retainedBytes += result.entryBytes
	for _, change := range result.confChanges {
		s.raft.ApplyConfChange(change)
	}
	for _, response := range result.responses {
		s.stepMessage(response)
	}
	if len(result.confChanges) > 0 {
		s.options.Logger.Info("membership changed", "index", s.membership.Index, "voters", s.membership.ListVoterNodes())
		s.adoptMembership(s.membership)
		if err := s.recovery.checkOwnMembership(s.membership); err != nil {
			return err
		}
	}
	s.publishState()
	for _, next := range result.outcomes {
		s.proposals.deliverOutcome(next)
	}
	return nil
}

// drainWorkers blocks the loop until both workers are idle and Raft has no
// output. The loop then has exclusive use of the store and the state machine.
func (s *session) drainWorkers() error {
	for s.processReady(); s.log.isBusy || s.applier.isBusy; s.processReady() {
		select {
		case jobs := <-s.log.results:
			s.finishAppend(jobs)
		case result := <-s.applier.results:
			if err := s.finishApply(result); err != nil {
				s.stop(err)
				return err
			}
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
	return nil
}
