package consensus

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

const (
	batchVersion = 1

	maxQueuedProposals = 1024
	// Propose blocks while the pending commands, each counted with
	// proposalOverheadBytes, exceed maxPendingProposalBytes.
	maxPendingProposalBytes = 4 * MaxCommandBytes
	proposalOverheadBytes   = 1024
	// An entry takes further commands until it reaches targetEntryBytes.
	targetEntryBytes = 256 << 10
)

type outcome struct {
	sequence uint64
	value    any
	// isOutdated: the command required an earlier membership, and had no effect.
	isOutdated bool
	// isRepeated: the command was proposed more than once.
	isRepeated bool
}

type proposal struct {
	command     *wire.Command
	needsCommit bool
	sentAt      time.Time // zero while in proposalTable.unsent
	sendCount   int

	// isSettled is set by whichever comes first, the loop with an outcome or
	// the caller with an error.
	isSettled atomic.Bool
	outcome   outcome
	done      chan struct{}
}

// Propose replicates command from any node, and returns the result of its
// first application on this node. A command that may have been lost is
// proposed again, so it can be applied more than once. After an error that
// does not wrap ErrRejected the command may still be applied, and the caller
// must not modify it.
func (r *Replica) Propose(ctx context.Context, command []byte) (any, error) {
	return r.ProposeInMembership(ctx, command, 0)
}

// GetMembershipIndex identifies the locally applied membership. It also changes when a node joins with a new disk.
func (r *Replica) GetMembershipIndex() uint64 {
	return max(r.view.Load().membership.GetIndex(), bootstrapIndex)
}

// ProposeInMembership is Propose that returns ErrMembershipChanged if command would be applied in another membership than
// membershipIndex, unless that is 0.
func (r *Replica) ProposeInMembership(ctx context.Context, command []byte, membershipIndex uint64) (any, error) {
	result, err := r.submitProposal(ctx, &wire.Command{Data: command, MembershipIndex: membershipIndex}, false)
	if result.isOutdated {
		return nil, ErrMembershipChanged
	}
	return result.value, err
}

// ProposeAndDetectRepetition is Propose that also reports whether the log can get another copy of command, or has one.
func (r *Replica) ProposeAndDetectRepetition(ctx context.Context, command []byte) (_ any, isRepeated bool, _ error) {
	result, err := r.submitProposal(ctx, &wire.Command{Data: command}, false)
	return result.value, result.isRepeated, err
}

// ProposeAndCommit is Propose after which every replica calls StateMachine.Commit before it applies another command.
func (r *Replica) ProposeAndCommit(ctx context.Context, command []byte) (any, error) {
	result, err := r.submitProposal(ctx, &wire.Command{Data: command}, true)
	return result.value, err
}

func (r *Replica) submitProposal(ctx context.Context, command *wire.Command, needsCommit bool) (outcome, error) {
	if len(command.Data) > MaxCommandBytes {
		return outcome{}, fmt.Errorf("%w: command has %d bytes, the limit is %d", ErrRejected, len(command.Data), MaxCommandBytes)
	}
	s, err := r.getSession()
	if err != nil {
		return outcome{}, err
	}
	r.options.Transport.BeginRequest(0)
	defer r.options.Transport.EndRequest()
	cost := int64(len(command.Data) + proposalOverheadBytes)
	if err := s.proposals.budget.Acquire(ctx, cost); err != nil {
		return outcome{}, err
	}
	defer s.proposals.budget.Release(cost)
	startTime := time.Now()
	p := &proposal{command: command, needsCommit: needsCommit, done: make(chan struct{})}
	select {
	case s.proposals.submitted <- p:
	case <-ctx.Done():
		return outcome{}, ctx.Err()
	case <-s.ctx.Done():
		return outcome{}, context.Cause(s.ctx)
	}
	if err := s.waitForSignal(ctx, p.done); err != nil && p.isSettled.CompareAndSwap(false, true) {
		return outcome{}, err
	}
	<-p.done
	r.metrics.proposalDuration.Observe(time.Since(startTime).Seconds())
	return p.outcome, nil
}

// proposalTable holds this incarnation's commands until they are applied.
type proposalTable struct {
	*core
	submitted chan *proposal
	budget    *semaphore.Weighted

	// The remaining fields belong to the loop.
	lastSequence uint64
	pending      map[uint64]*proposal
	unsent       []*proposal
	// forwarded holds, on the leader, the followers' entries for the next flush.
	forwarded []*raftpb.Entry
	// confChangeIndex is the index of the log's last membership change, or 0.
	confChangeIndex uint64
}

func newProposalTable(c *core) *proposalTable {
	return &proposalTable{
		core:      c,
		submitted: make(chan *proposal, maxQueuedProposals),
		budget:    semaphore.NewWeighted(maxPendingProposalBytes),
		pending:   map[uint64]*proposal{},
	}
}

func (t *proposalTable) addProposal(p *proposal) {
	t.lastSequence++
	p.command.Sequence = t.lastSequence
	t.pending[t.lastSequence] = p
	t.unsent = append(t.unsent, p)
}

// requeueSentBefore drops abandoned proposals, and queues again those that
// were last sent at or before deadline.
func (t *proposalTable) requeueSentBefore(deadline time.Time) {
	t.unsent = t.unsent[:0]
	for sequence, p := range t.pending {
		if p.isSettled.Load() {
			delete(t.pending, sequence)
		} else if !p.sentAt.After(deadline) {
			p.sentAt = time.Time{}
			t.unsent = append(t.unsent, p)
		}
	}
	slices.SortFunc(t.unsent, func(a, b *proposal) int { return cmp.Compare(a.command.Sequence, b.command.Sequence) })
}

func (t *proposalTable) deliverOutcome(result outcome) {
	p := t.pending[result.sequence]
	delete(t.pending, result.sequence)
	if p != nil && p.isSettled.CompareAndSwap(false, true) {
		result.isRepeated = p.sendCount > 1
		p.outcome = result
		close(p.done)
	}
}

// takeEntries packs the unsent commands into as few log entries as possible.
func (t *proposalTable) takeEntries(proposer uint64) ([]*raftpb.Entry, error) {
	entries, now := t.forwarded, time.Now()
	unsent := slices.DeleteFunc(t.unsent, func(p *proposal) bool { return p.isSettled.Load() })
	t.forwarded, t.unsent = nil, nil
	for len(unsent) > 0 {
		batch := &wire.Batch{Version: batchVersion, Proposer: proposer}
		// The state is committed between entries, so its command ends the entry.
		for byteCount := 0; len(unsent) > 0 && byteCount < targetEntryBytes && !batch.NeedsCommit; unsent = unsent[1:] {
			p := unsent[0]
			p.sentAt = now
			p.sendCount++
			batch.Commands, batch.NeedsCommit = append(batch.Commands, p.command), p.needsCommit
			byteCount += len(p.command.Data)
		}
		data, err := proto.Marshal(batch)
		if err != nil {
			return nil, err
		}
		entries = append(entries, &raftpb.Entry{Data: data})
	}
	return entries, nil
}

// noteEntries records entries, which replace the log from their first index on.
func (t *proposalTable) noteEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			t.confChangeIndex = entry.GetIndex()
		} else if entry.GetIndex() <= t.confChangeIndex {
			t.confChangeIndex = 0
		}
	}
}

// flushProposals steps one MsgProp, so the leader sends one MsgApp to each peer.
//
// A leader appends nothing after a membership change until it has applied that. It would otherwise commit those entries
// in the previous membership, whose majorities a restarted node no longer consults.
func (t *proposalTable) flushProposals() {
	if !t.isLeader() {
		t.forwarded = nil
	} else if t.confChangeIndex > t.applied.Position.GetIndex() {
		return
	}
	entries, err := t.takeEntries(t.incarnation.Nonce)
	if err != nil {
		t.stop(err)
	} else if len(entries) > 0 {
		t.stepMessage(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(t.raftID), Entries: entries})
	}
}
