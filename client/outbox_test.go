package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"path"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/bench/fakecluster"
)

type saveFault int

const (
	noSaveFault saveFault = iota
	failBeforeWrite
	failAfterWrite
	// failBeforeSync replaces the state until a power failure.
	failBeforeSync
)

// faultyStore consumes one element of faults in each SaveState.
type faultyStore struct {
	visible, durable State
	faults           []saveFault
}

func (s *faultyStore) LoadState() (State, error) { return s.visible, nil }

func (s *faultyStore) SaveState(state State) error {
	fault := noSaveFault
	if len(s.faults) > 0 {
		fault, s.faults = s.faults[0], s.faults[1:]
	}
	if fault != failBeforeWrite {
		s.visible = state
	}
	if fault == noSaveFault || fault == failAfterWrite {
		s.durable = state
	}
	if fault != noSaveFault {
		return syscall.EIO
	}
	return nil
}

// outboxStep is one action of an application, and the faults during it.
type outboxStep struct {
	Action, NetworkFault string
	SaveFaults           []saveFault
}

func TestUpdateIsNeitherLostNorAppliedTwice(t *testing.T) {
	stepGenerator := rapid.Custom(func(t *rapid.T) outboxStep {
		actions := []string{"round", "round", "repeat", "repeat", "resume", "restart", "power failure"}
		return outboxStep{
			rapid.SampledFrom(actions).Draw(t, "action"),
			rapid.SampledFrom([]string{"", "", "lost request", "lost reply"}).Draw(t, "networkFault"),
			rapid.SliceOfN(rapid.SampledFrom([]saveFault{noSaveFault, failBeforeWrite, failAfterWrite, failBeforeSync}), 0, 4).
				Draw(t, "saveFaults"),
		}
	})
	rapid.Check(t, func(property *rapid.T) {
		steps := rapid.SliceOfN(stepGenerator, 10, 40).Draw(property, "steps")
		var applyCounts map[uint32]int
		var promised map[uint32]bool
		runWithHarness(t, Options{RetryTimeout: time.Millisecond}, func(h *harness) { applyCounts, promised = h.runOutboxSteps(steps) })
		for id, count := range applyCounts {
			require.True(property, count == 1, "update %d was applied %d times", id, count)
		}
		for id := range promised {
			require.True(property, applyCounts[id] == 1, "update %d was acknowledged or pending, and is lost", id)
		}
	})
}

// runOutboxSteps identifies each update by its example count. It returns how often each was applied, and the ones that
// Upload acknowledged or reported as pending.
func (h *harness) runOutboxSteps(steps []outboxStep) (applyCounts map[uint32]int, promised map[uint32]bool) {
	applyCounts, promised = map[uint32]int{}, map[uint32]bool{}
	store, update := &faultyStore{}, h.newUpdate()
	device := h.newClient(store)
	var assignment *Assignment
	getAppliedCount := func() (count uint64) {
		h.fake.AccessState(func(state *fakecluster.State) { count = state.AppliedCount })
		return count
	}
	for index, step := range append(steps, outboxStep{Action: "resume"}) {
		store.faults = step.SaveFaults
		h.setFault("/updates/", -1, func(w http.ResponseWriter, r *http.Request) error {
			if step.NetworkFault == "lost request" {
				return errConnectionReset
			}
			previousCount := getAppliedCount()
			h.fake.ServeHTTP(w, r)
			if getAppliedCount() > previousCount {
				applyCounts[uint32(require.Value(parseNumericHeader(r.Header, api.HeaderExampleCount)))]++
			}
			if step.NetworkFault == "lost reply" {
				return errConnectionReset
			}
			return nil
		})
		switch step.Action {
		case "round":
			next, err := device.CheckIn(h.Context(), update.Signature)
			if err != nil {
				continue // The resend of a stored update failed or was refused.
			}
			assignment, update.ExampleCount, update.ServedLoss = next, index+1, new(float32(index))
			fallthrough
		case "repeat":
			if _, err := device.Upload(h.Context(), assignment, update); err == nil || errors.Is(err, ErrUploadPending) {
				promised[uint32(update.ExampleCount)] = true
			}
		case "resume":
			_, _ = device.Resume(h.Context()) // The last step has no fault, so a lost update fails the property.
		case "power failure":
			store.visible = store.durable
			fallthrough
		case "restart":
			device = h.restartClient(device)
		}
	}
	return applyCounts, promised
}

func TestRepeatedUploadReturnsSameReceipt(t *testing.T) {
	for _, encoding := range []api.Encoding{api.EncodingI8, api.EncodingPacked} {
		runWithHarness(t, Options{UploadEncoding: encoding}, func(h *harness) {
			device := h.newClient(nil)
			first := h.checkIn(device)
			require.Value(device.Upload(h.Context(), first, h.newUpdate()))
			receipt := require.Value(device.Upload(h.Context(), first, h.newUpdate()))
			require.True(h, receipt.Sequence == 1 && receipt.Duplicate, "receipt = %+v, expected a duplicate of 1", receipt)
			require.Value(device.Upload(h.Context(), h.checkIn(device), h.newUpdate()))
			_, err := device.Upload(h.Context(), first, h.newUpdate())
			require.True(h, HasCode(err, api.CodeSequenceSuperseded), "error = %v, expected a superseded sequence", err)
			h.assertAppliedCount(2)
		})
	}
}

// fullDiskStore is a FileStore on a full disk.
type fullDiskStore struct{ FileStore }

func (fullDiskStore) SaveState(State) error { return syscall.ENOSPC }

func TestOutboxIsEmptiedOnFullDisk(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		store := FileStore{filepath.Join(h.TempDir(), "state.json")}
		writer := h.newClient(store)
		assignment := h.checkIn(writer)
		h.setFault("/updates/", -1, resetConnection)
		_, err := writer.Upload(h.Context(), assignment, h.newUpdate())
		require.ErrorIs(h, err, ErrUploadPending)
		h.clearFault()
		require.NoError(h, writer.Close())
		resumer := h.newClient(fullDiskStore{store})
		require.True(h, require.Value(resumer.Resume(h.Context())) != nil, "Resume returned no receipt")
		require.True(h, require.Value(resumer.Resume(h.Context())) == nil, "the client resent an acknowledged update")
		h.assertAppliedCount(1)
	})
}

func TestCheckInWithEmptyOutboxSucceedsOnFullDisk(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		setVersion := func(version uint64) { h.fake.AccessState(func(state *fakecluster.State) { state.Version = version }) }
		device := h.newClient(fullDiskStore{FileStore{filepath.Join(h.TempDir(), "state.json")}})
		setVersion(9)
		require.Value(device.CheckIn(h.Context(), nil))
		setVersion(8)
		_, err := device.CheckIn(h.Context(), nil)
		require.ErrorContains(h, err, "below version 9")
	})
}

func TestRoundReportsFailureOfStore(t *testing.T) {
	runWithHarness(t, Options{}, func(h *harness) {
		var report api.MetricsReport
		h.setFault("/v1/clients/", -1, func(w http.ResponseWriter, r *http.Request) error {
			if path.Base(r.URL.Path) == "metrics" {
				return json.NewDecoder(r.Body).Decode(&report)
			}
			w.Header().Set(api.HeaderMetricsTicket, "sampled")
			return h.serve(w, r)
		})
		_, err := h.newClient(fullDiskStore{FileStore{filepath.Join(h.TempDir(), "state.json")}}).RunRound(h.Context(), Trainer{
			ComputeGradient: func(reference Parameters) (Parameters, error) { return reference, nil },
			Train:           func(Parameters, json.RawMessage) (int, error) { return 1, nil },
		})
		require.ErrorIs(h, err, syscall.ENOSPC)
		require.True(h, report.Ticket == "sampled" && report.Failure == api.FailureStorage, "the report is %+v", report)
	})
}
