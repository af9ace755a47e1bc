package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
	"github.com/acfl/acfl/internal/tools/bench/fakecluster"
)

func clearParameters(parameters Parameters) {
	for _, values := range parameters {
		clear(values)
	}
}

func TestRoundSharesNoMemoryWithApplication(t *testing.T) {
	const config, scalar = `{"steps":3}`, "température"
	runWithHarness(t, Options{Encoding: api.EncodingF32}, func(h *harness) {
		h.fake.AccessState(func(state *fakecluster.State) { state.ClientConfig, state.SettingsVersion = []byte(config), 1 })
		initial, local := h.cluster.GetReference().Parameters, h.cluster.GetReference().Parameters
		var lastTrained Parameters
		round := require.Value(h.newClient(nil).RunRound(h.Context(), Trainer{
			ComputeGradient: func(Parameters) (Parameters, error) { return h.newUpdate().Delta, nil },
			Train: func(parameters Parameters, clientConfig json.RawMessage) (int, error) {
				clear(clientConfig)
				parameters[scalar][0]++
				lastTrained = parameters
				return 1, nil
			},
			Evaluate: func(parameters Parameters) (float32, error) {
				clearParameters(parameters)
				clearParameters(lastTrained)
				return 1, nil
			},
			LocalModel: local,
		}))
		require.True(h, reflect.DeepEqual(round.Best, initial) && reflect.DeepEqual(local, initial), "Evaluate changed Round.Best or LocalModel")
		clearParameters(round.Best)
		require.True(h, reflect.DeepEqual(round.Assignment.Parameters, initial), "Round.Best shares the memory of Assignment.Parameters")
		require.True(h, string(round.Assignment.ClientConfig) == config, "Train changed Assignment.ClientConfig")

		clear(round.Assignment.ClientConfig)
		schema := h.cluster.GetTask()
		clear(schema.ClientConfig)
		clear(schema.Tensors)
		next := h.checkIn(h.newClient(nil))
		require.True(h, string(next.ClientConfig) == config, "ClientConfig = %q, expected %s", next.ClientConfig, config)
		assertNear(h.T, next.Parameters[scalar], []float32{initial[scalar][0] + 1}, 1e-5)
	})
}

func TestFileStoreAdmitsOneCallAtATime(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := FileStore{filepath.Join(h.TempDir(), "state.json")}
		first, second := h.newClient(store), h.newClient(store)
		var concurrentErr error
		h.setFault("checkins", 1, func(w http.ResponseWriter, r *http.Request) error {
			_, concurrentErr = second.Resume(h.Context())
			return h.serve(w, r)
		})
		h.checkIn(first)
		require.True(h, concurrentErr != nil && strings.Contains(concurrentErr.Error(), store.Path+" is in use"), "error = %v, expected a locked store", concurrentErr)
		h.checkIn(second)
	})
}

func TestSecondClientOfFileStoreKeepsPendingUpload(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := FileStore{filepath.Join(h.TempDir(), "state.json")}
		first, second := h.newClient(store), h.newClient(store)
		assignment := h.checkIn(first)
		h.setFault("/updates/", -1, resetConnection)
		_, err := first.Upload(h.Context(), assignment, h.newUpdate())
		require.True(h, errors.Is(err, ErrUploadPending), "error = %v, expected ErrUploadPending", err)
		h.clearFault()
		require.Value(second.Upload(h.Context(), h.checkIn(second), h.newUpdate()))
		h.assertAppliedCount(2)
		require.True(h, require.Value(first.Resume(h.Context())) == nil, "the first client resent an acknowledged update")
	})
}

// fullDiskStore is a FileStore without a reserve on a full disk.
type fullDiskStore struct{ FileStore }

func (fullDiskStore) SaveState(State) error { return syscall.ENOSPC }

func TestOutboxWithoutReserveIsEmptiedOnFullDisk(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := FileStore{filepath.Join(h.TempDir(), "state.json")}
		writer, resumer := h.newClient(store), h.newClient(fullDiskStore{store})
		for sequence := uint64(1); sequence <= 2; sequence++ {
			// The second check-in resends update 1, which the file still holds.
			assignment := h.checkIn(writer)
			h.setFault("/updates/", -1, resetConnection)
			_, err := writer.Upload(h.Context(), assignment, h.newUpdate())
			require.ErrorIs(h, err, ErrUploadPending)
			h.clearFault()
			receipt := require.Value(resumer.Resume(h.Context()))
			require.True(h, receipt != nil && receipt.Sequence == sequence, "receipt = %v, expected sequence %d", receipt, sequence)
			require.True(h, require.Value(resumer.Resume(h.Context())) == nil, "the client resent an acknowledged update")
			h.assertAppliedCount(sequence)
		}
	})
}

func TestCheckInWithEmptyOutboxSucceedsOnFullDisk(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		writer := h.newClient(nil)
		require.Value(writer.Upload(h.Context(), h.checkIn(writer), h.newUpdate()))
		device := h.newClient(fullDiskStore{FileStore{filepath.Join(h.TempDir(), "state.json")}})
		_, err := device.CheckIn(h.Context(), nil)
		require.True(h, err == nil || errors.Is(err, syscall.ENOSPC), "error = %v, expected nil or ENOSPC", err)
		require.NoError(xfail.Mark(h.T), err)
	})
}

type saveFault int

const (
	failBeforeWrite saveFault = iota
	failAfterWrite
)

// failingStore consumes one element of faults in each SaveState.
type failingStore struct {
	FileStore
	faults []saveFault
}

func (s *failingStore) SaveState(state State) error {
	if len(s.faults) == 0 {
		return s.FileStore.SaveState(state)
	}
	fault := s.faults[0]
	if s.faults = s.faults[1:]; fault == failAfterWrite {
		return errors.Join(s.FileStore.SaveState(state), syscall.EIO)
	}
	return syscall.EIO
}

func TestUpdateIsAppliedOnceAfterFailedSave(t *testing.T) {
	for name, test := range map[string]struct {
		faults            []saveFault
		resumes, restarts bool
	}{
		"unwritten":                        {faults: []saveFault{failBeforeWrite}},
		"written":                          {faults: []saveFault{failAfterWrite}},
		"written, restart":                 {faults: []saveFault{failAfterWrite}, restarts: true},
		"failed rollback":                  {faults: []saveFault{failAfterWrite, failBeforeWrite}},
		"failed rollback, resume, restart": {faults: []saveFault{failAfterWrite, failBeforeWrite}, resumes: true, restarts: true},
		"repeated failures":                {faults: append([]saveFault{failAfterWrite}, slices.Repeat([]saveFault{failBeforeWrite}, 7)...)},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHarness(t, Options{}, func(h *harness) {
				store := &failingStore{FileStore: FileStore{filepath.Join(h.TempDir(), "state.json")}}
				device := h.newClient(store)
				assignment := h.checkIn(device)
				h.setFault("/updates/", -1, resetConnection)
				for store.faults = test.faults; len(store.faults) > 0; {
					_, err := device.Upload(h.Context(), assignment, h.newUpdate())
					require.True(h, errors.Is(err, syscall.EIO) && !errors.Is(err, ErrUploadPending), "error = %v, expected EIO without ErrUploadPending", err)
				}
				h.clearFault()
				if test.resumes {
					require.True(h, require.Value(device.Resume(h.Context())) == nil, "Resume sent an update that was reported as not saved")
				}
				if test.restarts {
					device = h.newClient(store)
				}
				require.Value(device.Upload(h.Context(), h.checkIn(device), h.newUpdate()))
				h.assertAppliedCount(1)
			})
		})
	}
}

func TestUnsavedUpdateIsNotSentAfterFailedRollbackAndRestart(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := &failingStore{FileStore: FileStore{filepath.Join(h.TempDir(), "state.json")}}
		device := h.newClient(store)
		assignment := h.checkIn(device)
		store.faults = []saveFault{failAfterWrite, failBeforeWrite}
		_, err := device.Upload(h.Context(), assignment, h.newUpdate())
		require.ErrorIs(h, err, syscall.EIO)
		receipt := require.Value(h.newClient(store).Resume(h.Context()))
		require.True(xfail.Mark(h.T), receipt == nil, "Resume sent an update that was reported as not saved")
	})
}

func TestFailedSaveKeepsReserveOfPendingUpload(t *testing.T) {
	store := FileStore{filepath.Join(t.TempDir(), "state.json")}
	state := State{LastSequence: 1, Pending: &PendingUpload{Body: []byte{1}}}
	require.NoError(t, store.SaveState(state))
	require.NoError(t, os.Mkdir(store.Path+".tmp", 0o700))
	state.LastSequence++
	require.True(t, store.SaveState(state) != nil, "SaveState succeeded although its temporary path is a directory")
	_, err := os.Stat(store.Path + ".reserve")
	require.NoError(t, err)
}

func TestCompletedUploadDoesNotHideAnotherWithSameSequence(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		path := filepath.Join(h.TempDir(), "state.json")
		storePendingUpload := func(loss float32) {
			writer, update := h.newClient(FileStore{path}), h.newUpdate()
			update.ServedLoss = &loss
			h.setFault("/updates/", -1, resetConnection)
			_, err := writer.Upload(h.Context(), h.checkIn(writer), update)
			require.ErrorIs(h, err, ErrUploadPending)
			h.clearFault()
		}
		storePendingUpload(1)
		resumer := h.newClient(fullDiskStore{FileStore{path}})
		h.setFault("/updates/", -1, replyWithProblem(api.CodeShapeMismatch, ""))
		_, err := resumer.Resume(h.Context())
		require.True(h, HasCode(err, api.CodeShapeMismatch) && !errors.Is(err, ErrUploadPending), "Resume returned %v, expected a final refusal", err)
		require.NoError(h, os.Remove(path))
		storePendingUpload(2)
		require.Value(resumer.Resume(h.Context()))
		h.assertAppliedCount(1)
	})
}
