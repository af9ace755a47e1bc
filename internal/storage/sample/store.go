// Package sample stores a node's copy of the signatures that it sent to the reviewer, so that a new
// leader can rebuild the reviewer's sample. Traffic replaces a lost record, so nothing is replicated.
package sample

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/base/vfsutil"
	"github.com/acfl/acfl/internal/storage/sample/samplepb"
)

// File layout:
//
//	fileHeader | XXH3 of the rest, u64 little-endian | samplepb.RecordList
const (
	fileHeader        = "acfl samples 1\n"
	fileName          = "signatures"
	temporaryFileName = "signatures.tmp"
)

const (
	// maxSignatureBytes bounds the signatures of one store.
	maxSignatureBytes = 48 << 20
	// maxFileBytes is never reached by Save: the header of a signature alone is larger than the record's other fields.
	maxFileBytes = 2 * maxSignatureBytes
)

// Store holds one record for each client in memory, and writes them to a file in Save.
// It is safe for concurrent use. Records are immutable once they are added.
type Store struct {
	fs        vfs.FS
	directory string
	// saveMutex serializes Save. It is taken before mutex, which is never held during I/O.
	saveMutex sync.Mutex
	// savedRevision is the revision that the file holds. It is guarded by saveMutex.
	savedRevision uint64

	mutex    sync.Mutex
	records  map[string]*samplepb.Record
	revision uint64
	// byteCount is the size of the records' signatures.
	byteCount int
}

// NewStore returns an empty store whose file is in directory.
func NewStore(fileSystem vfs.FS, directory string) *Store {
	return &Store{fs: fileSystem, directory: directory, records: map[string]*samplepb.Record{}}
}

func encodeHeader(body []byte) []byte {
	return binary.LittleEndian.AppendUint64([]byte(fileHeader), xxh3.Hash(body))
}

// Load adds the records of the file, if it exists. The next Save replaces an unreadable file.
func (s *Store) Load() error {
	records, err := s.readFile()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.revision++ // A crash may also have left a temporary file.
	for _, record := range records {
		s.setRecord(record)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *Store) readFile() ([]*samplepb.Record, error) {
	path := s.fs.PathJoin(s.directory, fileName)
	file, err := s.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > maxFileBytes {
		return nil, fmt.Errorf("%s has %d bytes; the limit is %d", path, info.Size(), maxFileBytes)
	}
	data := make([]byte, info.Size())
	if _, err := io.ReadFull(file, data); err != nil {
		return nil, err
	}
	body := data[min(len(data), len(encodeHeader(nil))):]
	if !bytes.HasPrefix(data, encodeHeader(body)) {
		return nil, fmt.Errorf("%s has an unknown version or a wrong checksum", path)
	}
	var list samplepb.RecordList
	if err := proto.Unmarshal(body, &list); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return list.Records, nil
}

// AddRecords replaces the records of the same clients, and copies ArrivedAt from those. Beyond maxBytes, or
// maxSignatureBytes, it evicts the oldest records of the largest groups, so every small group is held whole.
func (s *Store) AddRecords(records []*samplepb.Record, maxBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range records {
		if previous := s.records[string(record.Client)]; previous != nil {
			record.ArrivedAt = previous.ArrivedAt
		}
		s.setRecord(record)
	}
	if maxBytes = min(maxBytes, maxSignatureBytes); s.byteCount <= maxBytes {
		return
	}
	// byRank[k] holds the k-th latest record of each group.
	var byRank [][]*samplepb.Record
	groupCounts := map[uint64]int{}
	for _, record := range slices.Backward(s.sortRecords()) {
		rank := groupCounts[record.Group]
		if groupCounts[record.Group]++; rank == len(byRank) {
			byRank = append(byRank, nil)
		}
		byRank[rank] = append(byRank[rank], record)
	}
	// Evicting an eighth more amortizes the sort.
	for _, record := range slices.Backward(slices.Concat(byRank...)) {
		if s.byteCount > maxBytes-maxBytes/8 {
			s.deleteRecord(record.Client)
		}
	}
}

func (s *Store) setRecord(record *samplepb.Record) {
	s.deleteRecord(record.Client)
	s.records[string(record.Client)] = record
	s.byteCount += len(record.Signature)
	s.revision++
}

func (s *Store) deleteRecord(client []byte) {
	if record := s.records[string(client)]; record != nil {
		delete(s.records, string(client))
		s.byteCount -= len(record.Signature)
		s.revision++
	}
}

// RemoveClient removes the record of client from memory. The file may hold it until the next Save.
func (s *Store) RemoveClient(client []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deleteRecord(client)
}

// ListRecords returns the records, oldest first.
func (s *Store) ListRecords() []*samplepb.Record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sortRecords()
}

func (s *Store) sortRecords() []*samplepb.Record {
	return slices.SortedFunc(maps.Values(s.records), func(a, b *samplepb.Record) int {
		return cmp.Or(cmp.Compare(a.SeenAt, b.SeenAt), bytes.Compare(a.Client, b.Client))
	})
}

// Save replaces the file atomically and durably, unless it already holds the current records.
// If that fails it deletes the file, which may hold the record of an erased client.
func (s *Store) Save() error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	s.mutex.Lock()
	records, revision := slices.Collect(maps.Values(s.records)), s.revision
	s.mutex.Unlock()
	if revision == s.savedRevision {
		return nil
	}
	body, err := proto.Marshal(&samplepb.RecordList{Records: records})
	if err == nil {
		err = s.writeFile(body)
	}
	if err != nil {
		return fmt.Errorf("write the samples in %s: %w", s.directory, errors.Join(err, s.removeFiles()))
	}
	s.savedRevision = revision
	return nil
}

func (s *Store) removeFiles() error {
	return errors.Join(s.fs.RemoveAll(s.fs.PathJoin(s.directory, fileName)), s.fs.RemoveAll(s.fs.PathJoin(s.directory, temporaryFileName)))
}

func (s *Store) writeFile(body []byte) error {
	if err := s.fs.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	temporaryPath := s.fs.PathJoin(s.directory, temporaryFileName)
	file, err := s.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, io.MultiReader(bytes.NewReader(encodeHeader(body)), bytes.NewReader(body)))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := s.fs.Rename(temporaryPath, s.fs.PathJoin(s.directory, fileName)); err != nil {
		return err
	}
	return vfsutil.SyncDirectory(s.fs, s.directory)
}
