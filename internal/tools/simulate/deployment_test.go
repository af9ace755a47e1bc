package simulate

import (
	"context"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// scriptedBackend gives every client the reply of the current hour, or else the last one.
type scriptedBackend struct {
	recordingBackend
	replies []Assignment
	// incumbents holds CheckIn.Incumbent of each check-in of client 0.
	incumbents []string
}

func (b *scriptedBackend) CheckIn(_ context.Context, checkIn CheckIn) (Assignment, error) {
	if checkIn.Client == 0 {
		b.incumbents = append(b.incumbents, checkIn.Incumbent)
	}
	return b.replies[min(int(b.now/secondsPerHour), len(b.replies)-1)], nil
}

func TestReplayScoresDeployedModel(t *testing.T) {
	w := generateWorkload(t)
	population, phase := require.Value(NewPopulation(t.Context(), w)), w.Clients[0].Phases[0]
	trained, destroyed := trainLocally(w, w.Schedule, phase.Train), slices.Clone(w.InitialParameters)
	tensor.Scale(3, destroyed)
	good, bad := Assignment{Parameters: trained, Entry: "good"}, Assignment{Parameters: destroyed, Entry: "bad"}
	w.Trace = []workload.CheckIn{{IsDropOut: true}, {FetchSeconds: 1.5 * secondsPerHour, IsDropOut: true}}
	for name, test := range map[string]struct {
		replies       []Assignment
		deploysOffers bool
		expected      []float32
		expectedEntry string
	}{
		"better offer": {[]Assignment{bad, good}, false, trained, "good"},
		"worse offer":  {[]Assignment{good, bad}, false, trained, "good"},
		"only bad":     {[]Assignment{bad}, false, w.InitialParameters, api.InitialEntry},
		"better head":  {[]Assignment{{Parameters: destroyed, Head: trained, HeadEntry: "head"}}, false, trained, "head"},
		"withdrawn": {
			[]Assignment{good, {Parameters: destroyed, IsIncumbentWithdrawn: true}}, false, w.InitialParameters, api.InitialEntry,
		},
		"without a rule": {[]Assignment{good, bad}, true, destroyed, ""},
	} {
		backend := &scriptedBackend{replies: test.replies}
		run := require.Value(Replay(t.Context(), population, backend, ReplayOptions{DeploysOffers: test.deploysOffers}))
		if expected := phase.Test.ComputeLoss(test.expected); run.Scores[0].Loss != expected {
			t.Errorf("%s: the loss is %g, expected %g", name, run.Scores[0].Loss, expected)
		}
		if entry := backend.incumbents[len(backend.incumbents)-1]; entry != test.expectedEntry {
			t.Errorf("%s: the last check-in names the incumbent %q, expected %q", name, entry, test.expectedEntry)
		}
	}
}

func TestLossHistoriesFollowDeployedModel(t *testing.T) {
	w := generateWorkload(t)
	population, destroyed := require.Value(NewPopulation(t.Context(), w)), slices.Clone(w.InitialParameters)
	tensor.Scale(3, destroyed)
	w.Trace = []workload.CheckIn{{IsDropOut: true}, {FetchSeconds: 3 * secondsPerHour, IsDropOut: true}}
	for _, deploysOffers := range []bool{false, true} {
		backend := &scriptedBackend{replies: []Assignment{{Parameters: w.InitialParameters}, {Parameters: destroyed}}}
		run := require.Value(Replay(t.Context(), population, backend, ReplayOptions{DeploysOffers: deploysOffers, HasLossHistories: true}))
		if report := NewReport(w, run, nil); report.WorstRise > 0.01 != deploysOffers || report.WorstExcess > 0.01 != deploysOffers {
			t.Errorf("with DeploysOffers %t, a destroyed model gives %+v", deploysOffers, report.RiseSummary)
		}
	}
}

func TestDecisionsDoNotDependOnCommunityOrTestData(t *testing.T) {
	w := generateWorkload(t)
	w.Trace = nil
	var replies []Assignment
	for index, client := range w.Clients {
		replies = append(replies, Assignment{Parameters: trainLocally(w, w.Schedule, client.Phases[0].Train), Entry: client.ID})
		w.Trace = append(w.Trace, workload.CheckIn{FetchSeconds: (float64(index) + 0.5) * secondsPerHour, IsDropOut: true})
	}
	slices.Reverse(replies)
	listIncumbents := func() []string {
		backend := &scriptedBackend{replies: replies}
		require.Value(Replay(t.Context(), require.Value(NewPopulation(t.Context(), w)), backend, ReplayOptions{}))
		return backend.incumbents
	}
	original := listIncumbents()
	w.Clients[0].Phases[0].Community, w.Clients[0].Phases[0].Test = "other", w.Clients[5].Phases[0].Train
	changed := listIncumbents()
	require.True(t, len(slices.Compact(slices.Clone(original))) > 2, "the device hardly changes its model: %q", original)
	require.True(t, slices.Equal(original, changed), "the incumbents are %q, and %q with other test data", original, changed)
}
