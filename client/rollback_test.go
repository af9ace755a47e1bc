package client

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/acfl/acfl/internal/base/atomicfile"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// storageFault selects the failures that accompany a failed directory fsync after the replacement of the state file.
type storageFault struct {
	failsLaterSyncs, failsRename bool
}

// uploadWithStorageFault returns the assignment of the failed Upload, and the directories that its rename synchronized.
func (h *harness) uploadWithStorageFault(device *Client, path string, fault storageFault) (_ *Assignment, syncedDirectories []string) {
	assignment, hasFailed := h.checkIn(device), false
	defer func() { writeThrough, syncDirectory = atomicfile.WriteThrough, atomicfile.SyncDirectory }()
	writeThrough = func(temporary *os.File, target string, write func(io.Writer) error) error {
		if hasFailed && fault.failsLaterSyncs {
			return errors.Join(temporary.Close(), syscall.EIO)
		}
		if err := atomicfile.WriteThrough(temporary, target, write); err != nil || hasFailed || target != path {
			return err
		}
		hasFailed = true
		if fault.failsRename {
			require.NoError(h, os.Remove(path+rollbackSuffix))
		}
		return errors.Join(atomicfile.ErrNotDurable, syscall.EIO)
	}
	syncDirectory = func(directory string) error {
		syncedDirectories = append(syncedDirectories, directory)
		if fault.failsLaterSyncs {
			return syscall.EIO
		}
		return atomicfile.SyncDirectory(directory)
	}
	_, err := device.Upload(h.Context(), assignment, h.newUpdate())
	require.True(h, errors.Is(err, syscall.EIO) && !errors.Is(err, ErrUploadPending), "error = %v, expected EIO without ErrUploadPending", err)
	return assignment, syncedDirectories
}

func (h *harness) newFileStore() FileStore {
	return FileStore{filepath.Join(h.TempDir(), "state.json")}
}

func (h *harness) assertResumeSendsNothing(device *Client) {
	h.Helper()
	require.True(h, require.Value(device.Resume(h.Context())) == nil, "Resume sent an update that was reported as not saved")
}

// encodingStore stores the state with a prefix in ClientID, and refuses a file without it.
type encodingStore struct{ FileStore }

func (s encodingStore) SaveState(state State) error {
	state.ClientID = "encoded:" + state.ClientID
	return s.FileStore.SaveState(state)
}

func (s encodingStore) LoadState() (State, error) {
	state, err := s.FileStore.LoadState()
	clientID, isEncoded := strings.CutPrefix(state.ClientID, "encoded:")
	if state.ClientID != "" && !isEncoded {
		return State{}, errors.New("the state file is not encoded")
	}
	state.ClientID = clientID
	return state, err
}

// relocatedStore uses the lock of FileStore, and stores the state in target.
type relocatedStore struct {
	FileStore
	target FileStore
}

func (s relocatedStore) SaveState(state State) error { return s.target.SaveState(state) }
func (s relocatedStore) LoadState() (State, error)   { return s.target.LoadState() }

func TestFailedSaveRestoresPreviousState(t *testing.T) {
	for name, test := range map[string]struct {
		newStore func(FileStore) Store
		fault    storageFault
	}{
		"FileStore":     {func(file FileStore) Store { return file }, storageFault{failsLaterSyncs: true}},
		"pointer":       {func(file FileStore) Store { return &file }, storageFault{failsLaterSyncs: true}},
		"failed rename": {func(file FileStore) Store { return file }, storageFault{failsRename: true}},
		"wrapped":       {newStore: func(file FileStore) Store { return struct{ Store }{file} }},
		"encoding":      {newStore: func(file FileStore) Store { return encodingStore{file} }},
		"relocated":     {newStore: func(file FileStore) Store { return relocatedStore{FileStore{file.Path + ".other"}, file} }},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHarness(t, Options{}, func(h *harness) {
				file := h.newFileStore()
				store := test.newStore(file)
				device := h.newClient(store)
				require.Value(device.Upload(h.Context(), h.checkIn(device), h.newUpdate()))
				require.True(h, len(require.Value(filepath.Glob(file.Path+".r*"))) == 0, "a successful Upload left its reserve or rollback file")
				h.checkIn(device)
				expected := require.Value(store.LoadState())
				h.uploadWithStorageFault(device, file.Path, test.fault)
				stored, err := store.LoadState()
				require.True(h, err == nil && stored == expected, "state = %+v, error = %v, expected %+v", stored, err, expected)
				require.True(h, len(require.Value(filepath.Glob(file.Path+".r*"))) == 0, "a failed Upload left its reserve or rollback file")
			})
		})
	}
}

func TestUnsavedUpdateIsNotSentAfterFailedWritesAndRestart(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := h.newFileStore()
		_, directories := h.uploadWithStorageFault(h.newClient(store), store.Path, storageFault{failsLaterSyncs: true})
		require.True(h, len(directories) == 1 && directories[0] == filepath.Dir(store.Path), "synchronized directories = %v, expected that of %s", directories, store.Path)
		h.assertResumeSendsNothing(h.newClient(store))
	})
}

func TestSameClientDoesNotSendUnsavedUpdateAfterFailedRename(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := h.newFileStore()
		device := h.newClient(store)
		h.uploadWithStorageFault(device, store.Path, storageFault{failsLaterSyncs: true, failsRename: true})
		h.assertResumeSendsNothing(device)
		h.assertResumeSendsNothing(h.newClient(store))
	})
}

func TestStaleRollbackFileIsNotRestored(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := h.newFileStore()
		device := h.newClient(store)
		require.NoError(h, os.WriteFile(store.Path+rollbackSuffix, []byte("stale"), 0o600))
		// A directory at the temporary path fails saveRollbackFile.
		require.NoError(h, os.Mkdir(store.Path+rollbackSuffix+".tmp", 0o700))
		h.uploadWithStorageFault(device, store.Path, storageFault{})
		stored, err := store.LoadState()
		require.True(h, err == nil && stored.Pending == nil, "state = %+v, error = %v, expected an empty outbox", stored, err)
	})
}

func TestUploadSucceedsWithoutDiskSpaceForRollbackFile(t *testing.T) {
	for _, failure := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		expectUploadWithoutRollbackFile(t, failure)
	}
}

func expectUploadWithoutRollbackFile(t *testing.T, failure error) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := h.newFileStore()
		device := h.newClient(store)
		assignment := h.checkIn(device)
		defer func() { writeThrough = atomicfile.WriteThrough }()
		writeThrough = func(temporary *os.File, target string, write func(io.Writer) error) error {
			if _, err := os.Stat(store.Path + rollbackSuffix); err == nil {
				return errors.Join(temporary.Close(), failure)
			}
			return atomicfile.WriteThrough(temporary, target, write)
		}
		require.Value(device.Upload(h.Context(), assignment, h.newUpdate()))
		h.assertAppliedCount(1)
	})
}

func TestCustomStoreWithoutLockIsRestoredAfterAnyError(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		file := &failingStore{FileStore: h.newFileStore()}
		device := h.newClient(struct{ Store }{file})
		assignment := h.checkIn(device)
		file.faults = []saveFault{failAfterWrite}
		_, err := device.Upload(h.Context(), assignment, h.newUpdate())
		require.ErrorIs(h, err, syscall.EIO)
		h.assertResumeSendsNothing(h.newClient(file))
	})
}

func TestSecondClientRepeatsUpdateOnceAfterFailedWrites(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := h.newFileStore()
		first, second := h.newClient(store), h.newClient(store)
		assignment, _ := h.uploadWithStorageFault(first, store.Path, storageFault{failsLaterSyncs: true})
		h.setFault("/updates/", -1, resetConnection)
		_, err := second.Upload(h.Context(), assignment, h.newUpdate())
		require.ErrorIs(h, err, ErrUploadPending)
		h.clearFault()
		require.Value(first.Resume(h.Context()))
		require.Value(second.Resume(h.Context()))
		h.assertAppliedCount(1)
	})
}

func TestUploadThatSecondClientReportedAsPendingSurvivesFailedRollback(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := h.newFileStore()
		first, second := h.newClient(store), h.newClient(store)
		h.uploadWithStorageFault(first, store.Path, storageFault{failsLaterSyncs: true, failsRename: true})
		h.setFault("/updates/", -1, resetConnection)
		_, err := second.Resume(h.Context())
		h.clearFault()
		isSent := require.Value(first.Resume(h.Context())) != nil
		require.True(xfail.Mark(h.T), err == nil || isSent, "the pending upload was dropped after the error %v", err)
	})
}

func TestFileStoreIsNotRestoredIfItWasNotReplaced(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store, writeCount := h.newFileStore(), 0
		device := h.newClient(store)
		assignment := h.checkIn(device)
		defer func() { writeThrough = atomicfile.WriteThrough }()
		writeThrough = func(temporary *os.File, target string, _ func(io.Writer) error) error {
			if target == store.Path {
				writeCount++
			}
			return errors.Join(temporary.Close(), syscall.EIO)
		}
		_, err := device.Upload(h.Context(), assignment, h.newUpdate())
		require.ErrorIs(h, err, syscall.EIO)
		require.True(h, writeCount == 1, "writeCount = %d, expected 1", writeCount)
	})
}

func TestFileStoreIsRestoredIfFailedRenameTookEffect(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := h.newFileStore()
		device := h.newClient(store)
		assignment := h.checkIn(device)
		defer func() { writeThrough = atomicfile.WriteThrough }()
		writeThrough = func(temporary *os.File, target string, write func(io.Writer) error) error {
			if err := atomicfile.WriteThrough(temporary, target, write); err != nil || target != store.Path {
				return err
			}
			return syscall.EIO
		}
		_, err := device.Upload(h.Context(), assignment, h.newUpdate())
		require.ErrorIs(h, err, syscall.EIO)
		writeThrough = atomicfile.WriteThrough
		h.assertResumeSendsNothing(device)
	})
}
