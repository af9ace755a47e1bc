package metric

import (
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/testutil/require"
)

// A fifth of the clients sends 70% of the reports, and has another value.
func TestMeanIsOverClientsWhateverTheirRates(t *testing.T) {
	for _, clientCount := range []int{300, 20_000} {
		random := rand.New(rand.NewPCG(1, 3))
		state := &State{}
		const reportsPerClientAndDay, dayCount = 12, 3
		for index := range reportsPerClientAndDay * dayCount * clientCount {
			client, value := random.IntN(clientCount/5), 0.8
			if random.Float64() >= 0.7 {
				client, value = clientCount/5+random.IntN(clientCount*4/5), 0.2
			}
			now := float64(index) / float64(reportsPerClientAndDay*clientCount) * periodSeconds
			state.addValues(rand.NewPCG(uint64(client), 0).Uint64(), newReport(value).Values, minClientCount, now)
			if index%clientCount != 0 || now < periodSeconds {
				continue
			}
			summary := getSummary(state)
			require.True(t, math.Abs(summary.Mean-0.32) < 0.025 && math.Abs(float64(summary.ClientCount)/float64(clientCount)-1) < 0.12,
				"%d clients have %+v after %.0f s, expected the mean 0.32", clientCount, summary, now)
		}
		// With one metric, each client of the two samples has a hash of 4 bytes and a mask of 1.
		const maxStateBytes = 2*1024*(4+1) + 700
		require.True(t, proto.Size(state) < maxStateBytes, "the state of %d clients has %d bytes", clientCount, proto.Size(state))
	}
}

func TestEarlierReportsLeaveOnceTheirClientsReturnOrAfterTwoPeriods(t *testing.T) {
	for _, test := range []struct {
		firstCount, laterCount uint64
		laterTimes             []float64
	}{{7, 7, []float64{1}}, {200, 200, []float64{1}}, {200, 50, []float64{periodSeconds, 2 * periodSeconds}}} {
		var state *State
		for client := range test.firstCount {
			state = state.AddReport(client, newReport(0.5), minClientCount, 0)
		}
		for _, now := range test.laterTimes {
			for client := range test.laterCount {
				state = state.AddReport(client, newReport(0.125), minClientCount, now)
			}
		}
		summary := getSummary(state)
		require.True(t, summary.Mean == 0.125 && summary.ClientCount+minClientCount > test.laterCount, "%+v ends with %+v", test, summary)
	}
}

// Each report has its own power of 2, so a sum shows which reports it has. Reports that every reading has together are one batch.
func TestNoCombinationOfReadingsIsolatesAReport(t *testing.T) {
	for seed := range uint64(200) {
		random, clientCount := rand.New(rand.NewPCG(seed, 4)), 5+seed%12
		var state *State
		var readingsByReport [40]uint64
		for index := range readingsByReport {
			now := float64(index) * float64(seed%5) * periodSeconds / 20
			state = state.AddReport(random.Uint64N(clientCount), newReport(math.Ldexp(1, index)), minClientCount, now)
			exact := state.ensureMean("top_1")
			sum := uint64(math.Round(exact.Value * exact.Count))
			for report := range readingsByReport {
				readingsByReport[report] |= sum >> report & 1 << index
			}
		}
		batchSizes := map[uint64]int{}
		for _, readings := range readingsByReport {
			batchSizes[readings]++
		}
		for readings, size := range batchSizes {
			require.True(t, readings == 0 || size >= minClientCount, "seed %d: the readings isolate %d reports", seed, size)
		}
	}
}

// Each client repeats its value, and one of them leaves.
func TestTwoReadingsTellLittleOfTheClientThatOnlyOneHas(t *testing.T) {
	for _, clientCount := range []uint64{6, 20, 200} {
		var squaredError float64
		const trialCount, deviation = 200, 0.1
		for seed := range uint64(trialCount) {
			random, rows := rand.New(rand.NewPCG(seed, 6)), make([]*Row, clientCount)
			for client := range rows {
				rows[client] = &Row{Value: 0.5 + deviation*random.NormFloat64()}
			}
			var sums [2]float64
			for index := range sums {
				state := &State{}
				state.ensureMean("top_1").addToSums(rows[index:])
				summary := getSummary(state)
				sums[index] = summary.Mean * float64(summary.ClientCount)
			}
			difference := sums[0] - sums[1] - rows[0].Value
			squaredError += difference * difference / trialCount
		}
		require.True(t, math.Sqrt(squaredError) > 0.7*deviation,
			"with %d clients the estimate has the error %.3g, and the values the deviation %v", clientCount, math.Sqrt(squaredError), deviation)
	}
}

func TestOccasionalMetricHasMostClientsThatReportedIt(t *testing.T) {
	for seed := range uint64(20) {
		random, state, hasReported := rand.New(rand.NewPCG(seed, 7)), &State{}, map[uint64]bool{}
		for round := range 60 {
			for client := range uint64(30) {
				values := map[string]float64{"always": 0.3}
				if random.IntN(10) == 0 {
					values["top_1"], hasReported[client] = 0.6, true
				}
				state.addValues(client, values, minClientCount, float64(round))
			}
			// Up to a batch waits, and an early replacement drops up to another.
			count := int(getSummary(state).ClientCount)
			require.True(t, count <= len(hasReported) && (round < 12 || count > len(hasReported)-2*minClientCount),
				"seed %d, round %d: the metric has %d of its %d clients", seed, round, count, len(hasReported))
		}
	}
}

func TestEarlyReplacementsKeepTheRareClients(t *testing.T) {
	const frequentCount, stepCount = 150, 48
	state := &State{}
	for step := range uint64(stepCount) {
		for client := range uint64(frequentCount) {
			state.addValues(client, newReport(0.8).Values, minClientCount, 300*float64(step))
		}
		for index := range uint64(3) {
			state.addValues(frequentCount+3*step+index, newReport(0.2).Values, minClientCount, 300*float64(step))
		}
	}
	summary := getSummary(state)
	require.True(t, math.Abs(summary.Mean-0.506) < 0.03 && summary.ClientCount > 275, "294 clients with the mean 0.506 have %+v", summary)
}
