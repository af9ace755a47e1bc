package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/store"
	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

// applyResult is what one group of committed entries did.
type applyResult struct {
	applied     *wire.Applied
	membership  *wire.Membership
	confChanges []*raftpb.ConfChangeV2
	outcomes    []outcome // of this incarnation's commands
	responses   []*raftpb.Message
	entryBytes  uint64
}

// applier runs committed entries through the state machine.
type applier struct {
	*core
	worker[*raftpb.Message, *applyResult]
	hashes *hashHistory
}

// applyMessages runs on the worker's goroutine. It may read a.applied and a.membership,
// which the loop writes only while the applier is idle.
func (a *applier) applyMessages(messages []*raftpb.Message) (*applyResult, error) {
	result := &applyResult{applied: a.applied, membership: a.membership}
	var entries []*raftpb.Entry
	for _, message := range messages {
		entries = append(entries, message.Entries...)
		result.responses = append(result.responses, message.Responses...)
	}
	result.entryBytes = measureEntries(entries)
	var batch *store.Batch
	for index, entry := range entries {
		if batch == nil {
			batch = a.store.NewBatch(result.applied)
		}
		needsCommit, err := a.applyEntry(batch, entry, result)
		if err != nil {
			return nil, fmt.Errorf("apply log entry %d: %w", entry.GetIndex(), err)
		}
		a.hashes.recordHash(entry.GetIndex(), batch.GetStateHash())
		if !needsCommit && index+1 < len(entries) {
			continue
		}
		if result.applied, err = batch.Commit(&wire.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}); err != nil {
			return nil, err
		}
		batch = nil
		a.options.StateMachine.Commit()
	}
	return result, nil
}

// applyEntry reports whether the state must be committed exactly after entry.
func (a *applier) applyEntry(batch *store.Batch, entry *raftpb.Entry, result *applyResult) (needsCommit bool, err error) {
	if entry.GetIndex() == bootstrapIndex+1 {
		if err := a.options.StateMachine.ApplyVoters(batch, result.membership.ListVoterNodes()); err != nil {
			return false, err
		}
	}
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		return false, a.applyConfChange(batch, entry, result)
	}
	if len(entry.Data) == 0 {
		return false, nil
	}
	commands := &wire.Batch{}
	if err := proto.Unmarshal(entry.Data, commands); err != nil {
		return false, err
	}
	if commands.Version != batchVersion {
		return false, fmt.Errorf("entry has version %d, expected %d", commands.Version, batchVersion)
	}
	isLocal := commands.Proposer == a.incarnation.Nonce
	for _, command := range commands.Commands {
		var value any
		isOutdated := command.MembershipIndex != 0 && command.MembershipIndex != result.membership.Index
		if !command.IsBarrier && !isOutdated {
			if value, err = a.options.StateMachine.Apply(batch, command.Data); err != nil {
				return false, err
			}
		}
		if isLocal {
			result.outcomes = append(result.outcomes, outcome{sequence: command.Sequence, value: value, isOutdated: isOutdated})
		}
	}
	a.metrics.appliedCommands.Add(float64(len(commands.Commands)))
	return commands.NeedsCommit, nil
}

// applyConfChange stores the membership that buildConfChange put in the entry.
func (a *applier) applyConfChange(batch *store.Batch, entry *raftpb.Entry, result *applyResult) error {
	change, next, err := decodeConfChange(entry)
	if err != nil {
		return err
	}
	previous := result.membership
	if change.LeaveJoint() {
		next.Members, next.IsChangeAnnounced = previous.Members, previous.IsChangeAnnounced
	}
	if _, isJoint := change.EnterJoint(); isJoint {
		next.OutgoingVoterIds = previous.BuildConfState().Voters
	}
	batch.SetMembership(next)
	result.membership = next
	result.confChanges = append(result.confChanges, change)
	if voters := next.ListVoterNodes(); !slices.Equal(voters, previous.ListVoterNodes()) {
		err = a.options.StateMachine.ApplyVoters(batch, voters)
	}
	if err == nil && next.IsChangeAnnounced != previous.IsChangeAnnounced {
		err = a.options.StateMachine.ApplyAnnouncement(batch, next.IsChangeAnnounced)
	}
	return err
}
