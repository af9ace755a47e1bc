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
		isSent := repeatFailedUploadInSecondClient(h, true)
		require.True(xfail.Mark(h.T), isSent, "the pending upload was dropped")
	})
}
