package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

func (s *Store) loadLog(appliedIndex uint64) error {
	compacted := &wire.Position{}
	if err := errors.Join(readRecord(s.db, hardStateKey, s.hardState), readRecord(s.db, compactedKey, compacted)); err != nil {
		return err
	}
	var entries []*raftpb.Entry
	lastIndex := compacted.Index
	err := scanRecords(s.db, logPrefix, logEnd, func(index uint64, entry *raftpb.Entry) error {
		if lastIndex++; index != lastIndex {
			return fmt.Errorf("log entry %d is missing", lastIndex)
		}
		entries = append(entries, entry)
		return nil
	})
	if err != nil {
		return err
	}
	// The commit index is stored only along with entries or a vote.
	commitIndex := max(s.hardState.GetCommit(), appliedIndex)
	if appliedIndex < compacted.Index || commitIndex > lastIndex {
		return fmt.Errorf("applied index %d or commit index %d is outside the log [%d, %d]",
			appliedIndex, commitIndex, compacted.Index, lastIndex)
	}
	s.hardState.Commit = &commitIndex
	return errors.Join(s.resetLog(compacted), s.Log.Append(entries))
}

func (s *Store) resetLog(compacted *wire.Position) error {
	if compacted.Index == 0 {
		return nil
	}
	metadata := &raftpb.SnapshotMetadata{Index: new(compacted.Index), Term: new(compacted.Term)}
	return s.Log.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata})
}

// GetHardState returns the latest hard state. Only the writer of the log may call it.
func (s *Store) GetHardState() *raftpb.HardState { return s.hardState }

// GetLastPosition returns the position of the last durable entry.
func (s *Store) GetLastPosition() *wire.Position {
	for {
		index, _ := s.Log.LastIndex()
		// Term fails only if the writer shortened the log between the calls.
		if term, err := s.Log.Term(index); err == nil {
			return &wire.Position{Term: term, Index: index}
		}
	}
}

// SaveHardState durably replaces the hard state.
func (s *Store) SaveHardState(hardState *raftpb.HardState) error {
	s.hardState = hardState
	return s.saveRecord([]byte(hardStateKey), hardState)
}

// Append makes Raft's MsgStorageAppend messages durable with at most one
// fsync. A change of the commit index alone is not written.
func (s *Store) Append(messages []*raftpb.Message) error {
	batch := s.db.NewBatch()
	previous := s.hardState
	lastIndex, err := s.Log.LastIndex()
	for _, message := range messages {
		s.updateHardState(message)
		if len(message.Entries) == 0 {
			continue
		}
		if first := message.Entries[0].GetIndex(); first <= lastIndex {
			err = errors.Join(err, batch.DeleteRange(formatNumberedKey(logPrefix, first), []byte(logEnd), nil))
		}
		for _, entry := range message.Entries {
			lastIndex = entry.GetIndex()
			err = errors.Join(err, setRecord(batch, formatNumberedKey(logPrefix, lastIndex), entry))
		}
	}
	if batch.Empty() && s.hardState.GetTerm() == previous.GetTerm() && s.hardState.GetVote() == previous.GetVote() {
		return s.checkResult(errors.Join(err, batch.Close()))
	}
	err = s.commitSynced(batch, errors.Join(err, setRecord(batch, []byte(hardStateKey), s.hardState)))
	for _, message := range messages {
		if err == nil {
			err = s.Log.Append(message.Entries)
		}
	}
	return err
}

// AppendWithoutWrite is Append for a message that needs no write. For any other it does nothing, and returns false.
func (s *Store) AppendWithoutWrite(message *raftpb.Message) bool {
	isSameVote := message.Term == nil || message.GetTerm() == s.hardState.GetTerm() && message.GetVote() == s.hardState.GetVote()
	if len(message.Entries) > 0 || !isSameVote || s.GetFailure() != nil {
		return false
	}
	s.updateHardState(message)
	return true
}

func (s *Store) updateHardState(message *raftpb.Message) {
	if message.Term != nil {
		s.hardState = &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
	}
}

// DeleteEntries deletes the stored entries through position, which must be
// applied. The caller compacts Log itself, in step with Raft.
func (s *Store) DeleteEntries(through *wire.Position) error {
	batch := s.db.NewBatch()
	return s.commitBatch(batch, pebble.NoSync, errors.Join(
		batch.DeleteRange([]byte(logPrefix), formatNumberedKey(logPrefix, through.Index+1), nil),
		setRecord(batch, []byte(compactedKey), through)))
}
