package workload

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestAbsentCommunitiesReturnWhileOthersKeepCheckingIn(t *testing.T) {
	const absenceDays, daySeconds = 14, hoursPerDay * secondsPerHour
	m := ResizeMixture(6)
	m.ClientCount, m.VocabularySize, m.CheckInCount, m.DialectCount = 300, 16, 3000, 0
	w := require.Value(Generate(m, 1))
	duration := w.ComputeDuration()
	absentNames := require.Value(w.InsertAbsence(absenceDays))
	require.True(t, slices.Equal(absentNames, []string{"community-01", "community-05"}), "the absent communities are %q", absentNames)
	longestGaps, lastFetches := map[string]float64{}, map[string]float64{}
	for _, row := range w.Trace {
		name := w.Clients[row.Client].Phases[0].Community
		longestGaps[name], lastFetches[name] = max(longestGaps[name], row.FetchSeconds-lastFetches[name]), row.FetchSeconds
		require.True(t, row.IsDropOut || row.UploadSeconds >= row.FetchSeconds, "row %+v is uploaded before its fetch", row)
	}
	for name, gap := range longestGaps {
		isAbsent := slices.Contains(absentNames, name)
		require.True(t, isAbsent && gap >= absenceDays*daySeconds || !isAbsent && gap < 2*daySeconds, "%s has a gap of %.0f s", name, gap)
		require.True(t, lastFetches[name] > duration/2+absenceDays*daySeconds, "%s does not check in after the absence", name)
	}
	_, err := w.InsertAbsence(-1)
	require.ErrorContains(t, err, "the absence in days")
}
