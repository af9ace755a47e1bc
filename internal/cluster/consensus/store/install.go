package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/cluster/consensus/wire"
)

const (
	stagingDirectoryName = "incoming"
	bottomLevel          = 6
)

// Staging writes a received snapshot to sstables, which Install ingests
// without copying. A store has at most one, used by one goroutine at a time.
type Staging struct {
	store     *Store
	directory string
	paths     []string
	writer    *sstable.Writer // nil between tables
	lastKey   []byte
}

// NewStaging starts a snapshot, and deletes the files of an interrupted one.
func (s *Store) NewStaging() (*Staging, error) {
	directory := s.fs.PathJoin(s.directory, stagingDirectoryName)
	err := errors.Join(s.fs.RemoveAll(directory), s.fs.MkdirAll(directory, 0o700))
	return &Staging{store: s, directory: directory}, s.checkResult(err)
}

// AddPage adds the next page of Snapshot.ScanPages.
func (s *Staging) AddPage(pairs []byte) error {
	var key []byte
	var writeError error
	_, err := visitPairs(pairs, func(stateKey, value []byte) bool {
		key = append(append(key[:0], statePrefix...), stateKey...)
		if bytes.Compare(key, s.lastKey) <= 0 {
			writeError = errors.New("snapshot keys are not in ascending order")
			return false
		}
		s.lastKey = append(s.lastKey[:0], key...)
		writeError = s.setPair(key, value)
		return writeError == nil
	})
	if s.writer != nil && s.writer.Raw().EstimatedSize() >= maxTableBytes {
		err = errors.Join(err, s.finishTable())
	}
	return errors.Join(err, writeError, s.store.GetFailure())
}

func (s *Staging) setPair(key, value []byte) error {
	if s.writer == nil {
		path := s.store.fs.PathJoin(s.directory, fmt.Sprintf("%06d.sst", len(s.paths)))
		file, err := s.store.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		options := s.store.options.MakeWriterOptions(bottomLevel, pebbleFormat.MaxTableFormat())
		s.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
		s.paths = append(s.paths, path)
	}
	return s.writer.Set(key, value)
}

// finishTable syncs and closes the table being written, if any.
func (s *Staging) finishTable() error {
	writer := s.writer
	if s.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}

// Discard deletes the staged files. Install does not replace this call.
func (s *Staging) Discard() {
	// Store.Failed reports any I/O error.
	_ = s.finishTable()
	_ = s.store.fs.RemoveAll(s.directory)
}

// Install atomically replaces the log and the state with the staged snapshot,
// and stores the hard state of message, Raft's MsgStorageAppend for it.
func (s *Store) Install(staging *Staging, message *raftpb.Message, applied *wire.Applied, membership *wire.Membership) error {
	s.updateHardState(message)
	// The records sort before the state, so they need a table of their own.
	err := errors.Join(staging.finishTable(),
		writeSnapshotRecords(staging.setPair, s.hardState, applied, membership), staging.finishTable())
	if err := s.checkResult(err); err != nil {
		return err
	}
	// An excise also removes data from open Pebble snapshots, so they must not be read afterwards.
	s.closeMutex.Lock()
	s.releaseSnapshots()
	s.cache.evictAll()
	span := pebble.KeyRange{Start: []byte(hardStateKey), End: []byte(stateEnd)}
	_, err = s.db.IngestAndExcise(context.Background(), staging.paths, nil, nil, span)
	s.closeMutex.Unlock()
	if err := s.checkResult(err); err != nil {
		return err
	}
	return s.resetLog(applied.Position)
}

// writeSnapshotRecords calls set, in key order, with the records of a replica
// whose log is empty and whose state is at applied.
func writeSnapshotRecords(
	set func(key, value []byte) error, hardState *raftpb.HardState, applied *wire.Applied, membership *wire.Membership,
) error {
	records := []struct {
		key   string
		value proto.Message
	}{{hardStateKey, hardState}, {compactedKey, applied.Position}, {appliedKey, applied}, {membershipKey, membership}}
	for _, record := range records {
		value, err := proto.Marshal(record.value)
		if err == nil {
			err = set([]byte(record.key), value)
		}
		if err != nil {
			return err
		}
	}
	return set([]byte(counterKey), encodeCounter(applied.Position.Index))
}
