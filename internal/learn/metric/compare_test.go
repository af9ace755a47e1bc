package metric

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

var commonEvent = api.Event{Type: api.EventSettings, Version: 1}

// simulateTest splits a fleet 90/10 for 36 hours. A fifth of the clients runs 70% of the rounds, and has higher values.
// The small arm defers each client for 6 hours after a round, and adds effect to each value.
func simulateTest(seed uint64, effect float64) Comparison {
	const hourCount, fleetSize = 36, 600 + 12*40
	random := rand.New(rand.NewPCG(seed, 5))
	arms := [2]Arm{{Events: []api.Event{commonEvent}}, {Events: []api.Event{commonEvent}}}
	for id := range uint64(13) {
		type device struct {
			id                    uint64
			arm                   int
			value, rate, nextHour float64
		}
		devices, groupMean := make([]device, 40), 0.15+0.1*random.Float64()
		if id == 0 {
			devices, groupMean = make([]device, 600), 0.4
		}
		for index := range devices {
			d := device{id: random.Uint64(), arm: random.IntN(10) / 9, value: groupMean + 0.05*random.NormFloat64(), rate: 0.09}
			if random.IntN(5) == 0 {
				d.value, d.rate = d.value+0.1, 0.84
			}
			devices[index] = d
		}
		states := [2]*State{{}, {}}
		for hour := range hourCount {
			for _, index := range random.Perm(len(devices)) {
				if d := &devices[index]; float64(hour) >= d.nextHour && random.Float64() < d.rate {
					value := d.value + 0.02*random.NormFloat64() + effect*float64(d.arm)
					states[d.arm].addValues(d.id, newReport(value).Values, minClientCount, 3600*float64(hour))
					d.nextHour = float64(hour + 6*d.arm)
				}
			}
		}
		for index, state := range states {
			group := api.Group{ID: 1 + id, GroupFleet: api.GroupFleet{FleetShare: float64(len(devices)) / fleetSize}}
			group.Metrics, _ = state.Summarize(0)
			arms[index].Groups = append(arms[index].Groups, group)
		}
	}
	return Compare(arms)[0]
}

func TestComparisonIsCalibratedAndFindsATrueDifference(t *testing.T) {
	const testCount = 200
	var falseCount, foundCount int
	for seed := range uint64(testCount) {
		if comparison := simulateTest(seed, 0); math.Abs(comparison.Difference) > 2*comparison.StandardError {
			falseCount++
		}
	}
	for seed := range uint64(testCount / 10) {
		if comparison := simulateTest(seed, 0.04); comparison.Difference > 2*comparison.StandardError {
			foundCount++
		}
	}
	t.Logf("%d of %d equal arms differ, and %d of %d differences are found", falseCount, testCount, foundCount, testCount/10)
	require.True(t, falseCount >= 0.02*testCount && falseCount <= 0.08*testCount, "expected 2 to 8%% beyond two standard errors")
	require.True(t, foundCount >= 0.09*testCount, "expected that 90%% of the true differences are found")
}

func TestComparisonMatchesGroupsThroughSplitsAndMerges(t *testing.T) {
	newGroup := func(id uint64, share float64, means ...float64) api.Group {
		group := api.Group{ID: id, GroupFleet: api.GroupFleet{FleetShare: share}}
		for _, mean := range means {
			group.Metrics = map[string]api.MetricSummary{"top_1": {Mean: mean, StandardError: 0.01, ClientCount: 100}}
		}
		return group
	}
	// Both tasks have given the ID 5 to another child, and only the first has measured group 4.
	arms := [2]Arm{{
		Groups: []api.Group{newGroup(1, 0.2, 0.1), newGroup(5, 0.2, 0.3), newGroup(2, 0.2, 0.5), newGroup(3, 0.2, 0.7), newGroup(4, 0.2, 1)},
		Events: []api.Event{commonEvent, {Type: api.EventSplit, Group: 1, Child: 5}},
	}, {
		Groups: []api.Group{newGroup(1, 0.4, 0.2), newGroup(3, 0.4, 0.6), newGroup(4, 0.1, 0), newGroup(5, 0.1)},
		Events: []api.Event{commonEvent, {Type: api.EventMerge, Group: 2, Successor: 3}, {Type: api.EventSplit, Group: 4, Child: 5}},
	}}
	related := Compare(arms)[0]
	require.True(t, math.Abs(related.A.Mean-0.4)+math.Abs(related.Difference)+math.Abs(related.FleetShare-0.8) < 1e-9 && related.A.ClientCount == 400,
		"got %+v, expected the mean 0.4 in both tasks, over 80%% of the clients", related)

	arms[1].Events = nil
	unrelated := Compare(arms)[0]
	require.True(t, math.Abs(unrelated.A.Mean-0.52)+math.Abs(unrelated.B.Mean-0.32/0.9)+math.Abs(unrelated.FleetShare-0.9) < 1e-9,
		"got %+v, expected each task's own mean", unrelated)
}

// Both tasks have equal clients. The second has no value for a dialect, which the first has merged, or which no event matches.
func TestClientsThatOnlyOneTaskMeasuresCauseNoSignificantDifference(t *testing.T) {
	newGroup := func(id uint64, share, mean, deviation float64, clientCount uint64) api.Group {
		group := api.Group{ID: id, GroupFleet: api.GroupFleet{FleetShare: share}}
		if clientCount > 0 {
			standardError := deviation / math.Sqrt(float64(clientCount-1))
			group.Metrics = map[string]api.MetricSummary{"top_1": {Mean: mean, StandardError: standardError, ClientCount: clientCount}}
		}
		return group
	}
	for name, arms := range map[string][2]Arm{
		"merged": {{
			Groups: []api.Group{newGroup(1, 1, 0.568, 0.11, 900)},
			Events: []api.Event{commonEvent, {Type: api.EventMerge, Group: 2, Successor: 1}},
		}, {
			Groups: []api.Group{newGroup(1, 0.92, 0.6, 0.02, 90), newGroup(2, 0.08, 0, 0, 0)}, Events: []api.Event{commonEvent},
		}},
		"unmatched": {
			{Groups: []api.Group{newGroup(1, 0.6, 0.6, 0.02, 540), newGroup(2, 0.4, 0.3, 0.02, 360)}},
			{Groups: []api.Group{newGroup(1, 0.6, 0.6, 0.02, 60), newGroup(2, 0.4, 0, 0, 0)}},
		},
	} {
		comparison := Compare(arms)[0]
		require.True(t, math.Abs(comparison.Difference) <= 2*comparison.StandardError, "%s: got %+v", name, comparison)
	}
}
