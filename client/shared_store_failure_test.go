package client

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// unreadableStore fails the first LoadState after its faults, if failsLoad is set.
type unreadableStore struct {
	failingStore
	failsLoad bool
}

func (s *unreadableStore) LoadState() (State, error) {
	if s.failsLoad && len(s.faults) == 0 {
		s.failsLoad = false
		return State{}, syscall.EMFILE
	}
	return s.failingStore.LoadState()
}

// repeatFailedUploadInSecondClient reports whether the first Client, whose save and rollback have failed, sends the second one's pending upload.
func repeatFailedUploadInSecondClient(h *harness, failsLoad bool) bool {
	store := &unreadableStore{}
	store.Path = filepath.Join(h.TempDir(), "state.json")
	first, second := h.newClient(store), h.newClient(store)
	assignment := h.checkIn(first)
	store.faults, store.failsLoad = []saveFault{failBeforeWrite, failBeforeWrite}, failsLoad
	_, err := first.Upload(h.Context(), assignment, h.newUpdate())
	require.ErrorIs(h, err, syscall.EIO)
	store.failsLoad = false
	h.setFault("/updates/", -1, resetConnection)
	_, err = second.Upload(h.Context(), assignment, h.newUpdate())
	require.ErrorIs(h, err, ErrUploadPending)
	h.clearFault()
	return require.Value(first.Resume(h.Context())) != nil
}

func TestUnwrittenSaveDoesNotDropUploadOfSecondClient(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		require.True(h, repeatFailedUploadInSecondClient(h, false), "the pending upload was dropped")
	})
}

func TestFailedRollbackDoesNotDropUploadOfSecondClient(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		require.True(h, repeatFailedUploadInSecondClient(h, true), "the pending upload was dropped")
	})
}

// newClientsAfterFailedSave returns two Clients of one file, and the assignment of an Upload of the first whose save failed after its rename.
func newClientsAfterFailedSave(h *harness, allowsRename bool) (first, second *Client, _ *Assignment) {
	store := &failingStore{FileStore: FileStore{filepath.Join(h.TempDir(), "state.json")}, allowsRename: allowsRename}
	first = h.newClient(store)
	assignment := h.checkIn(first)
	store.faults = []saveFault{failAfterWrite, failBeforeWrite}
	_, err := first.Upload(h.Context(), assignment, h.newUpdate())
	require.ErrorIs(h, err, syscall.EIO)
	store.faults = nil
	return first, h.newClient(store.FileStore), assignment
}

func TestSecondClientRepeatsUpdateOnceAfterFailedWrites(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		first, second, assignment := newClientsAfterFailedSave(h, true)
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
		first, second, _ := newClientsAfterFailedSave(h, false)
		h.setFault("/updates/", -1, resetConnection)
		_, err := second.Resume(h.Context())
		h.clearFault()
		isSent := require.Value(first.Resume(h.Context())) != nil
		require.True(xfail.Mark(h.T), err == nil || isSent, "the pending upload was dropped after the error %v", err)
	})
}
