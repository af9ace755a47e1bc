package simulate

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate/model"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// newLabelledRun returns one client for each letter of communities, in the group of that index in groups.
// Every client checks in at hour 1, served by group 0, and at hour 48 plus its index in seconds.
func newLabelledRun(communities, groups string) (*workload.Workload, *Run) {
	w, run := &workload.Workload{}, &Run{Scores: make([]Score, len(groups))}
	data := model.NewNextToken(2).NewDataset([]uint16{0, 1})
	for client, name := range communities {
		w.Clients = append(w.Clients, workload.Client{Phases: []workload.Phase{{Community: string(name), Test: data}}})
		group, atSeconds := uint64(groups[client]-'0'), float64(48*secondsPerHour+client)
		w.Trace = append(w.Trace,
			workload.CheckIn{Client: client, FetchSeconds: secondsPerHour, UploadSeconds: secondsPerHour},
			workload.CheckIn{Client: client, FetchSeconds: atSeconds, UploadSeconds: atSeconds})
		run.FinalGroups, run.ServedGroups = append(run.FinalGroups, group), append(run.ServedGroups, 0, group)
	}
	return w, run
}

func TestReportScoresThePartition(t *testing.T) {
	for _, c := range []struct {
		communities, groups string
		expected            Partition
	}{
		{"aaaaabbb", "22222111", Partition{2, 2, 1}},
		{"aaaa", "1111", Partition{1, 1, 1}},
		{"aaabbb", "112233", Partition{0, 0, 8.0 / 33}},
		{"aaaaa", "11112", Partition{1, 1, 0}},
		{"aaaa", "1112", Partition{1, 0, 0}},
		{"aaaaaaabbb", "1111111111", Partition{1, 1, 0}},
		{"aaaaaabbb", "111111111", Partition{1, 0, 0}},
	} {
		w, run := newLabelledRun(c.communities, c.groups)
		actual := NewReport(w, run, nil).Partition
		if actual.GroupCount != c.expected.GroupCount || actual.RecoveredCount != c.expected.RecoveredCount ||
			!(math.Abs(actual.AdjustedRandIndex-c.expected.AdjustedRandIndex) < 1e-9) {
			t.Errorf("communities %s in groups %s: got %+v, expected %+v", c.communities, c.groups, actual, c.expected)
		}
	}
}

func TestRecoveryIgnoresFaultyAndOneTimeClients(t *testing.T) {
	w, run := newLabelledRun("aaaa", "1123")
	w.Clients[2].Behavior, w.Trace, run.ServedGroups = workload.Noise, w.Trace[:7], run.ServedGroups[:7]
	if c := NewReport(w, run, nil).Communities[0]; !c.IsRecovered || c.ClientCount != 3 {
		t.Fatalf("community is %+v, expected 3 honest clients and recovery", c)
	}
}

func TestDiscoveryIsWhenTheCommunityGetsItsOwnGroup(t *testing.T) {
	w, run := newLabelledRun("abababababab", "121212121212")
	if c := NewReport(w, run, nil).Communities[1]; *c.DiscoveredAtSeconds != 48*secondsPerHour+1 || *c.ClientsAtDiscovery != 6 {
		t.Fatalf("discovered at %g s after %d clients, expected its first check-in of hour 48 and 6",
			*c.DiscoveredAtSeconds, *c.ClientsAtDiscovery)
	}
}

func TestVerdictsApplyTheThresholds(t *testing.T) {
	// The losses are of the first of ten communities. The others equal the oracle and gain nothing.
	for _, c := range []struct {
		loss, local, global, oracle float64
		hasNoHarm, isNearOracle     bool
	}{
		{3.09, 4, 3.2, 3, true, true},
		{3.11, 4, 3.2, 3, true, false},
		{3.24, 4, 4, 3, true, true},
		{3.26, 4, 4, 3, true, false},
		{3.4, 4, 5, 3, true, false},
		{3.005, 4, 3, 3, true, true},
		{3.02, 4, 3, 3, false, true},
		{3.01, 3, 4, 3, false, true},
		{math.Inf(1), 4, 4, 3, false, false},
	} {
		w, run := newLabelledRun("abcdefghij", "0123456789")
		newScores := func(first float64) []Score { return append([]Score{{Loss: first}}, make([]Score, 9)...) }
		run.Scores = newScores(c.loss)
		report := NewReport(w, run, &Baselines{newScores(c.local), newScores(c.global), newScores(c.oracle)})
		if report.HasNoHarm != c.hasNoHarm || report.IsNearOracle != c.isNearOracle || report.WorstRegret != c.loss-c.oracle {
			t.Errorf("%+v: verdicts are %+v", c, report.Verdicts)
		}
	}
}

func TestGapsWeighCommunitiesEqually(t *testing.T) {
	w, run := newLabelledRun("aab", "112")
	w.CentralLosses, run.Scores = map[string]float64{"a": 4.5, "b": 2.25}, []Score{{Loss: 3}, {Loss: 5}, {Loss: 2}}
	report := NewReport(w, run, nil)
	if *report.GapSummary != (GapSummary{-0.375, -0.25, "b"}) || *report.Communities[0].CentralGap != (CentralGap{4.5, -0.5}) {
		t.Errorf("the summary is %+v and community a has %+v, expected gaps of -0.5 and -0.25",
			report.GapSummary, report.Communities[0].CentralGap)
	}
}

func TestSettledCountsOnlyTheLastDay(t *testing.T) {
	w, run := newLabelledRun("a", "1")
	recent := api.Event{TaskTimeSeconds: 25 * secondsPerHour}
	run.Events = append(slices.Repeat([]api.Event{recent}, 10), api.Event{TaskTimeSeconds: 23 * secondsPerHour})
	isSettledWithTen := NewReport(w, run, nil).IsSettled
	run.Events = append(run.Events, recent)
	if !isSettledWithTen || NewReport(w, run, nil).IsSettled {
		t.Fatal("expected settled with 10 events in the last day, and not with 11")
	}
}

func TestReportHasTheDocumentedFields(t *testing.T) {
	w, run := newLabelledRun("\x1b", "1")
	run.Events = []api.Event{{Type: api.EventMerge}}
	report := NewReport(w, run, &Baselines{run.Scores, run.Scores, run.Scores})
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	for _, field := range strings.Fields(`group_count adjusted_rand_index acknowledged_count applied_count events type at_s
		communities name client_count recovered discovered_at_s loss local_loss global_loss oracle_loss no_harm near_oracle settled`) {
		if !strings.Contains(string(encoded), `"`+field+`":`) {
			t.Errorf("field %s is missing from %s", field, encoded)
		}
	}
	var table strings.Builder
	if err := report.WriteTable(&table); err != nil ||
		strings.Contains(table.String(), "\x1b") || !strings.Contains(table.String(), `\x1b`) {
		t.Errorf("table is %q with error %v, expected the escaped community name", table.String(), err)
	}
}
