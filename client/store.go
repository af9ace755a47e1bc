package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"github.com/acfl/acfl/internal/base/atomicfile"
)

// State is what a Client keeps across restarts. Losing it costs at most the pending upload and
// the local version floor: the cluster supplies the last sequence number at every check-in.
type State struct {
	ClientID string `json:"client_id"`
	TaskID   string `json:"task_id"`
	// LastSequence is the highest sequence number that was assigned to an upload.
	LastSequence uint64 `json:"last_sequence"`
	// VersionFloor is the highest model version that was received.
	VersionFloor uint64 `json:"version_floor"`
	// Pending is the outbox: the upload numbered LastSequence, until its outcome is known.
	Pending *PendingUpload `json:"pending,omitempty"`
}

func (s State) holdsUpload(sequence uint64, upload *PendingUpload) bool {
	return upload != nil && s.LastSequence == sequence && reflect.DeepEqual(s.Pending, upload)
}

// PendingUpload holds the exact bytes of an upload, so that a resend is recognized as a duplicate.
type PendingUpload struct {
	Ticket       string `json:"ticket"`
	ExampleCount uint32 `json:"example_count"`
	Body         []byte `json:"body"`
}

// Store persists the State of one Client, which is its only user.
type Store interface {
	// LoadState returns the zero State if none was saved.
	LoadState() (State, error)
	// SaveState replaces the state atomically and durably.
	SaveState(State) error
}

// lockableStore is a Store that several Clients can open. Each holds the lock for a whole call.
type lockableStore interface {
	lockState() (unlock func(), _ error)
}

// FileStore is a Store in one file, which it creates with mode 0600. A call of a Client locks the file Path+".lock",
// and fails if a call of another Client, in any process, holds that lock.
type FileStore struct {
	Path string
}

// getFileStore returns store if its type is exactly FileStore or *FileStore. A type that embeds FileStore
// can override SaveState and LoadState, so only those methods may access its state.
func getFileStore(store Store) (_ FileStore, isFileStore bool) {
	if pointer, isPointer := store.(*FileStore); isPointer {
		return *pointer, true
	}
	file, isFileStore := store.(FileStore)
	return file, isFileStore
}

// Tests replace these functions to inject fsync failures into a FileStore.
var (
	writeThrough  = atomicfile.WriteThrough
	syncDirectory = atomicfile.SyncDirectory
)

const (
	stateFormatVersion = 2
	// reserveBytes exceeds the disk space of a state file without a pending upload.
	reserveBytes   = 16 << 10
	rollbackSuffix = ".rollback"
)

// stateFile is one JSON object: format_version, checksum, and the fields of State. Version 1 has no checksum.
type stateFile struct {
	FormatVersion int    `json:"format_version"`
	Checksum      uint32 `json:"checksum"`
	State
}

// computeChecksum returns the CRC-32 of the JSON of s.
func (s State) computeChecksum() uint32 {
	hash := crc32.NewIEEE()
	_ = json.NewEncoder(hash).Encode(s) // Neither the hash nor the encoding of these fields can fail.
	return hash.Sum32()
}

// LoadState implements Store.
func (s FileStore) LoadState() (State, error) {
	data, err := os.ReadFile(s.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return State{}, nil
	}
	if err != nil {
		return State{}, err
	}
	var file stateFile
	err = json.Unmarshal(data, &file)
	if err == nil && file.FormatVersion == stateFormatVersion && file.Checksum != file.computeChecksum() {
		err = errors.New("its checksum does not match")
	}
	if err != nil {
		return State{}, fmt.Errorf("state file %s is corrupt; delete it to start without its pending upload: %w", s.Path, err)
	}
	if file.FormatVersion < 1 || file.FormatVersion > stateFormatVersion {
		return State{}, fmt.Errorf("state file %s has format version %d, expected %d", s.Path, file.FormatVersion, stateFormatVersion)
	}
	return file.State, nil
}

// SaveState implements Store.
func (s FileStore) SaveState(state State) error {
	err := s.updateReserve(state)
	if err == nil {
		err = replaceFile(s.Path, func(writer io.Writer) error {
			return json.NewEncoder(writer).Encode(stateFile{stateFormatVersion, state.computeChecksum(), state})
		})
	}
	if err != nil {
		if stored, loadErr := s.LoadState(); loadErr == nil && stored.Pending == nil {
			_ = s.updateReserve(stored) // Freeing the reserve returns no error.
		}
	}
	return err
}

// saveRollbackFile stores a durable copy of state, whose outbox is empty, for restoreRollbackFile.
func (s FileStore) saveRollbackFile(state State) error {
	return FileStore{s.Path + rollbackSuffix}.SaveState(state)
}

// restoreRollbackFile replaces the state by that copy, which needs no disk space and no successful fsync.
// After an error the state is unchanged.
func (s FileStore) restoreRollbackFile() error {
	if err := os.Rename(s.Path+rollbackSuffix, s.Path); err != nil {
		return err
	}
	_ = s.updateReserve(State{})            // Freeing the reserve returns no error.
	_ = syncDirectory(filepath.Dir(s.Path)) // Every Client reads the restored state even if this fails.
	return nil
}

func (s FileStore) removeRollbackFile() {
	_ = os.Remove(s.Path + rollbackSuffix) // A remaining file is replaced before its next use.
}

// updateReserve holds disk space while an upload is pending, and frees it for the write that empties the outbox.
func (s FileStore) updateReserve(next State) error {
	path := s.Path + ".reserve"
	if next.Pending == nil {
		_ = os.Remove(path) // The write that follows reports a failure of the file system.
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, make([]byte, reserveBytes), 0o600)
}

func (s FileStore) lockState() (unlock func(), _ error) {
	if err := os.MkdirAll(filepath.Dir(s.Path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(s.Path+".lock", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if isLocked, err := tryLockFile(file); !isLocked {
		return nil, errors.Join(cmp.Or(err, fmt.Errorf("state file %s is in use by another Client", s.Path)), file.Close())
	}
	return func() {
		unlockFile(file)
		_ = file.Close() // Nothing was written to it.
	}, nil
}

// replaceFile writes path atomically. The temporary file has a fixed name, so crashes do not accumulate copies.
func replaceFile(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	temporary, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = writeThrough(temporary, path, write); err != nil {
		_ = os.Remove(temporary.Name()) // A partial file can occupy all free disk space.
	}
	return err
}
