package simulate

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// recordingBackend serves the initial model, with the task time as the ticket, and keeps the uploads.
type recordingBackend struct {
	initial      []float32
	uploadErr    error
	mutex        sync.Mutex
	now          float64
	flushCount   int
	uploads      map[int]Upload
	uploadTimes  map[int]float64
	appliedCount uint64
}

func (b *recordingBackend) CheckIn(context.Context, CheckIn) (Assignment, error) {
	return Assignment{Group: 7, Parameters: b.initial, Ticket: b.now}, nil
}

func (b *recordingBackend) Upload(_ context.Context, upload Upload) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	upload.Delta = slices.Clone(upload.Delta)
	b.uploads[upload.Order], b.uploadTimes[upload.Order] = upload, b.now
	return b.uploadErr
}

func (b *recordingBackend) Flush(_ context.Context, advanceSeconds float64) error {
	b.now, b.flushCount, b.appliedCount = b.now+advanceSeconds, b.flushCount+1, uint64(len(b.uploads))
	return nil
}

func (b *recordingBackend) ListGroups(context.Context) (api.GroupList, error) {
	return api.GroupList{Groups: []api.Group{{ID: 7, AppliedUpdateCount: b.appliedCount}}}, nil
}

func (b *recordingBackend) ListEvents(context.Context) ([]api.Event, error) { return nil, nil }

func generateWorkload(t *testing.T) *workload.Workload {
	t.Helper()
	m := workload.ResizeMixture(2)
	m.ClientCount, m.MinCommunitySize, m.VocabularySize, m.CheckInCount = 20, 5, 64, 10
	w, err := workload.Generate(m, 1)
	require.NoError(t, err)
	return w
}

func replayWorkload(t *testing.T, w *workload.Workload, options ReplayOptions, uploadErr error) (*Run, *recordingBackend, error) {
	t.Helper()
	population, err := NewPopulation(t.Context(), w)
	require.NoError(t, err)
	backend := &recordingBackend{
		initial: w.InitialParameters, uploadErr: uploadErr, uploads: map[int]Upload{}, uploadTimes: map[int]float64{},
	}
	run, err := Replay(t.Context(), population, backend, options)
	return run, backend, err
}

func TestReplayOrdersFetchesAndUploadsBySimulatedTime(t *testing.T) {
	w := generateWorkload(t)
	w.Clients[3].Phases[0].Train = w.Clients[3].Phases[0].Train.Slice(0, 0)
	w.Trace = []workload.CheckIn{
		{Client: 0, FetchSeconds: 10, UploadSeconds: 36_000},
		{Client: 0, FetchSeconds: 310, UploadSeconds: 320},
		{Client: 2, FetchSeconds: 20, IsDropOut: true},
		{Client: 3, FetchSeconds: 30, UploadSeconds: 40},
	}
	run, backend, err := replayWorkload(t, w, ReplayOptions{}, nil)
	require.NoError(t, err)
	if run.AcknowledgedCount != 2 || run.AppliedCount != 2 {
		t.Fatalf("%d updates are acknowledged and %d applied, expected 2: one client drops out and one has no data",
			run.AcknowledgedCount, run.AppliedCount)
	}
	if fresh, stale := backend.uploads[1], backend.uploads[2]; fresh.Ticket != 300.0 ||
		stale.Ticket != 0.0 || backend.uploadTimes[2] < 32_400 {
		t.Errorf("base models are from %v s and %v s, expected 300 and 0", fresh.Ticket, stale.Ticket)
	}
	if backend.now != 36_000 || backend.flushCount != 12 {
		t.Errorf("task time is %g s after %d flushes, expected 36,000 s after 2 busy and 10 hourly ones", backend.now, backend.flushCount)
	}
}

func TestReplayAppliesFaultsAndDrift(t *testing.T) {
	w := generateWorkload(t)
	w.Trace = nil
	for client, behavior := range []workload.Behavior{workload.Honest, workload.SignFlip, workload.Scale, workload.Noise} {
		w.Clients[client].Behavior, w.Clients[client].Phases = behavior, w.Clients[0].Phases
		w.Trace = append(w.Trace, workload.CheckIn{Client: client, FetchSeconds: 1, UploadSeconds: 2})
	}
	drift := w.Clients[0].Phases[0]
	drift.StartSeconds = 100
	w.Clients[4].Phases = append(w.Clients[4].Phases, drift)
	w.Trace = append(w.Trace, workload.CheckIn{Client: 4, FetchSeconds: 99, UploadSeconds: 200},
		workload.CheckIn{Client: 4, FetchSeconds: 100, UploadSeconds: 201})
	_, backend, err := replayWorkload(t, w, ReplayOptions{}, nil)
	require.NoError(t, err)
	honest := backend.uploads[0]
	for order, expected := range map[int]float64{1: -1, 2: 100, 3: 0, 5: 1} {
		if actual := tensor.Dot(backend.uploads[order].Delta, honest.Delta) / tensor.Dot(honest.Delta,
			honest.Delta); math.Abs(float64(actual)-expected) > 0.05 {
			t.Errorf("upload %d is %g times the honest delta, expected %g", order, actual, expected)
		}
	}
	if slices.Equal(backend.uploads[4].Signature, honest.Signature) || !slices.Equal(backend.uploads[5].Signature, honest.Signature) {
		t.Error("the drifting client's signature did not change at the first fetch from at_s on")
	}
	if run, _, _ := replayWorkload(t, w, ReplayOptions{ExcludeFaulty: true}, nil); run.AcknowledgedCount != 3 {
		t.Errorf("%d updates are acknowledged without the faulty clients, expected 3", run.AcknowledgedCount)
	}
}

func TestUploadsDoNotDependOnCommunityOrTestData(t *testing.T) {
	w := generateWorkload(t)
	_, original, _ := replayWorkload(t, w, ReplayOptions{}, nil)
	for i := range w.Clients {
		w.Clients[i].Phases[0].Community, w.Clients[i].Phases[0].Test = "other", w.Clients[0].Phases[0].Train
	}
	_, changed, _ := replayWorkload(t, w, ReplayOptions{}, nil)
	if len(original.uploads) == 0 {
		t.Fatal("the replay has no uploads")
	}
	for order, a := range original.uploads {
		b := changed.uploads[order]
		if !slices.Equal(a.Delta, b.Delta) || !slices.Equal(a.Signature, b.Signature) ||
			*a.ServedLoss != *b.ServedLoss || *a.LocalLoss != *b.LocalLoss {
			t.Errorf("upload %d changed", order)
		}
	}
}

func TestReplayStopsAtARefusal(t *testing.T) {
	refusal := errors.New("refused")
	if _, _, err := replayWorkload(t, generateWorkload(t), ReplayOptions{}, refusal); !errors.Is(err, refusal) {
		t.Fatalf("error is %v, expected the backend's", err)
	}
}

func TestLocalBaselineBeatsInitialModelAndFixedSchedule(t *testing.T) {
	w := generateWorkload(t)
	scores, err := EvaluateLocal(t.Context(), w)
	require.NoError(t, err)
	var tuned, initial, fixed float64
	for i, client := range w.Clients {
		phase := client.Phases[0]
		tuned += scores[i].Loss / 20
		initial += phase.Test.ComputeLoss(w.InitialParameters) / 20
		fixed += phase.Test.ComputeLoss(trainLocally(w, w.Schedule, phase.Train)) / 20
	}
	if !(tuned < initial-0.02 && tuned < fixed+minLocalImprovement) {
		t.Fatalf("loss is %g when tuned, %g initially and %g with the workload's schedule", tuned, initial, fixed)
	}
}
