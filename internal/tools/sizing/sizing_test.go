package sizing

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

var keyboardLoad = Load{ParameterCount: 6_400_000, GroupCount: 240, ClientCount: 20_000_000, UploadsPerSecond: 667}

// The measured values are those of journal/sizing.md. If the design's byte counts change, measure them again.
func TestEstimatesAreWithinAQuarterOfMeasuredRuns(t *testing.T) {
	keyboard := require.Value(NewEstimator(keyboardLoad)).EstimateCluster(12)
	local := require.Value(NewEstimator(Load{
		ParameterCount: 1_400_000, GroupCount: 12, ClientCount: 7000, UploadsPerSecond: 60,
	})).EstimateCluster(6)
	for _, figure := range []struct {
		name               string
		estimate, measured float64
	}{
		{"bytes sent", keyboard.AllUp.SentBytesPerSecond, 210e6},
		{"bytes sent with a zone down", keyboard.ZoneDown.SentBytesPerSecond, 315e6},
		{"cores", keyboard.AllUp.CoreCount, 3.9},
		{"cores with a zone down", keyboard.ZoneDown.CoreCount, 4.9},
		{"memory", float64(keyboard.MemoryBytes), 12.8e9},
		{"disk in use", float64(keyboard.Disk.UsedBytes), 11.2e9},
		{"local disk in use", float64(local.Disk.UsedBytes), 0.419e9},
		{"local peer bytes", local.AllUp.PeerBytesPerSecond, 9.55e6},
	} {
		require.True(t, math.Abs(figure.estimate/figure.measured-1) <= 0.25,
			"%s: estimated %.3g, measured %.3g", figure.name, figure.estimate, figure.measured)
	}
}

func TestSelectedClusterIsTheSmallestThatCarriesTheLoad(t *testing.T) {
	estimator := require.Value(NewEstimator(keyboardLoad))
	for _, machine := range []struct{ coreCount, linkRate float64 }{{8, 400e6}, {4, 1e9}, {32, 250e6}} {
		fits := func(usage Usage) bool {
			return max(usage.CoreCount/machine.coreCount, usage.SentBytesPerSecond/machine.linkRate) <= maxUtilization
		}
		selected := require.Value(estimator.SelectCluster(machine.coreCount, machine.linkRate))
		smaller := estimator.EstimateCluster(selected.NodeCount - 2)
		require.True(t, fits(selected.ZoneDown) && !fits(smaller.ZoneDown), "for %+v it selected %+v", machine, selected)
	}
	_, err := estimator.SelectCluster(8, 10e6)
	require.ErrorContains(t, err, "limit of 64 nodes")
}

func TestEstimatesArePositiveAndFiniteForExtremeLoads(t *testing.T) {
	for _, load := range []Load{
		{ParameterCount: 1, GroupCount: 1, ClientCount: 1, UploadsPerSecond: 1e-6},
		{ParameterCount: 97, GroupCount: 4096, ClientCount: maxClientCount, UploadsPerSecond: maxUploadsPerSecond},
		{ParameterCount: 1 << 25, GroupCount: 4096, ClientCount: 1, UploadsPerSecond: maxUploadsPerSecond, UploadBytes: maxBodyBytes},
	} {
		estimator := require.Value(NewEstimator(load))
		for nodeCount := 1; nodeCount <= 64; nodeCount += 3 {
			e := estimator.EstimateCluster(nodeCount)
			for _, value := range []float64{
				float64(e.Disk.GroupBytes), float64(e.Disk.PayloadBytes), e.AllUp.SentBytesPerSecond, e.ZoneDown.CoreCount,
			} {
				require.True(t, value >= 0 && value < 1e18, "%+v gives %+v", load, e)
			}
			require.True(t, 2*e.ZoneDown.RunningCount > nodeCount, "%d of %d nodes are no majority", e.ZoneDown.RunningCount, nodeCount)
		}
	}
}

func TestInvalidLoadIsRefused(t *testing.T) {
	for expected, change := range map[string]func(*Load){
		"parameter count": func(l *Load) { l.ParameterCount = 1<<25 + 1 },
		"group count":     func(l *Load) { l.GroupCount = 0 },
		"4096":            func(l *Load) { l.GroupCount = 4097 },
		"client count":    func(l *Load) { l.ClientCount = -1 },
		"rate":            func(l *Load) { l.UploadsPerSecond = math.NaN() },
		"sizes":           func(l *Load) { l.DownloadBytes = math.Inf(1) },
	} {
		load := keyboardLoad
		change(&load)
		_, err := NewEstimator(load)
		require.ErrorContains(t, err, expected)
	}
}

func TestMemoryIsAtLeastTheDocumentedMinimum(t *testing.T) {
	for _, parameterCount := range []int{1000, 1_400_000, 33_000_000} {
		load := Load{ParameterCount: parameterCount, GroupCount: 1, ClientCount: 1000, UploadsPerSecond: 0.1}
		actual, expected := require.Value(NewEstimator(load)).EstimateCluster(3).MemoryBytes, int64(1280<<20+100*parameterCount)
		require.True(t, actual >= expected, "%d parameters get %d bytes, expected at least %d", parameterCount, actual, expected)
	}
}
