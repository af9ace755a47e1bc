package metric

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

const minClientCount = 5

func newReport(value float64) Report { return Report{Values: map[string]float64{"top_1": value}} }

func getSummary(state *State) api.MetricSummary {
	summaries, _ := state.Summarize(0)
	return summaries["top_1"]
}

// One client sends nine in ten reports, and its values are the opposite of the others'.
func TestMeanChangesOnlyWithEnoughClientsAndBoundsEachOne(t *testing.T) {
	random, clients := rand.New(rand.NewPCG(1, 1)), map[uint64]bool{}
	var state *State
	for range 20_000 {
		client, value, previous := uint64(0), 1.0, getSummary(state)
		if random.IntN(10) == 0 {
			client, value = 1+random.Uint64N(30), 0
		}
		state, clients[client] = state.AddReport(client, newReport(value), minClientCount, 0), true
		summary := getSummary(state)
		if summary != previous && len(clients) < minClientCount || summary.Mean > 1.5/minClientCount || summary.ClientCount > 31 {
			t.Fatalf("%+v became %+v after the reports of %d clients", previous, summary, len(clients))
		}
		if summary != previous {
			clear(clients)
		}
	}
	if getSummary(state).Mean == 0 {
		t.Error("the frequent client has no weight")
	}
}

func TestStandardErrorCountsClientsAndNotReports(t *testing.T) {
	for _, clientCount := range []int{100, 1000} {
		random, clients := rand.New(rand.NewPCG(1, 2)), make([]uint64, clientCount)
		for index := range clients {
			clients[index] = random.Uint64()
		}
		var state *State
		for index := range 10 * clientCount {
			state = state.AddReport(clients[index%clientCount], newReport(float64(index%2)), minClientCount, 0)
		}
		summary, expected := getSummary(state), 0.5/math.Sqrt(float64(clientCount))
		if math.Abs(summary.Mean-0.5) > 0.01 || math.Abs(summary.StandardError/expected-1) > 0.05 {
			t.Errorf("%d clients have %+v, expected the mean 0.5 and the standard error %v", clientCount, summary, expected)
		}
	}
}

func TestErasureLeavesNothingOfAWaitingClient(t *testing.T) {
	state := (*State)(nil).AddReport(7, Report{Values: map[string]float64{"top_1": 1}, Failure: api.FailureTraining}, minClientCount, 0)
	if state.EraseClient(7); state.estimateClientCount() != 0 {
		t.Error("the client's bit remains")
	}
	for client := range uint64(minClientCount) {
		state = state.AddReport(client, newReport(0), minClientCount, 0)
	}
	if _, failures := state.Summarize(0); getSummary(state) != (api.MetricSummary{ClientCount: minClientCount}) || len(failures) > 0 {
		t.Errorf("the state is %v, expected only the later clients", state)
	}
}

func TestMeansDescribeOneVersionOfTheSettings(t *testing.T) {
	state := (*State)(nil).AddReport(1, newReport(1), 1, 0)
	if summaries, _ := state.Summarize(9); len(summaries) > 0 {
		t.Errorf("version 9 shows %v of version 0", summaries)
	}
	state = state.AddReport(2, Report{SettingsVersion: 9, Values: map[string]float64{"top_1": 0.25}}, 1, 0).AddReport(3, newReport(1), 1, 0)
	if summaries, _ := state.Summarize(9); summaries["top_1"] != (api.MetricSummary{Mean: 0.25, ClientCount: 1}) {
		t.Errorf("version 9 shows %v, expected only its own report", summaries)
	}
}

func TestInvalidDefinitionsAndReportsNameTheirCause(t *testing.T) {
	parseDefinitions := func(document string) (definitions []api.MetricDefinition, err error) {
		if err = json.Unmarshal([]byte(document), &definitions); err == nil {
			err = ValidateDefinitions(definitions)
		}
		return definitions, err
	}
	for document, expected := range map[string]string{
		`["Top 1"]`: `"Top 1"`, `["a", "a"]`: "twice", `[{"name": "a", "min": 2}]`: "min 2 and max 1", `[{"name": "a", "high": 2}]`: `"high"`,
	} {
		_, err := parseDefinitions(document)
		require.ErrorContains(t, err, expected)
	}
	definitions := require.Value(parseDefinitions(`["top_1", {"name": "latency_ms", "max": 500}]`))
	for expected, report := range map[string]api.MetricsReport{
		`"top_3" is not declared`:            {Metrics: map[string]api.MetricValue{"top_3": {}}},
		`"top_1" has sum / count = 2`:        {Metrics: map[string]api.MetricValue{"top_1": {Sum: 4, Count: 2}, "latency_ms": {Sum: 4, Count: 2}}},
		`"latency_ms" has sum / count = NaN`: {Metrics: map[string]api.MetricValue{"latency_ms": {Sum: math.NaN(), Count: 2}}},
		`got "battery"`:                      {Failure: "battery"},
	} {
		_, err := ParseReport(report, definitions)
		require.ErrorContains(t, err, expected)
	}
}
