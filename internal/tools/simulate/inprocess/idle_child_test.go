package inprocess

import (
	"fmt"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// The devices deploy each offer. Whichever side of the split is the child, the idle side is not offered what the other side trains afterwards.
func TestIdleSideOfASplitKeepsItsModelWithoutDeviceRule(t *testing.T) {
	for _, test := range []struct {
		idleCount, changedCount, newCount int
		distance                          float64
	}{
		{60, 40, 0, 0.6}, {40, 60, 0, 0.6}, {20, 80, 0, 0.6}, {40, 60, 0, dialectDistance}, {10, 30, 0, 0.6}, {30, 0, 50, 0.6}, {30, 0, 100, 0.6},
	} {
		for _, reportsLosses := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v, reports losses %t", test, reportsLosses), func(t *testing.T) {
				t.Parallel()
				f := newFleet(t)
				addCommunity := func(optimum []float32, count int) *fleetCommunity {
					return f.addCommunity(optimum, count, map[bool]int{true: count}[reportsLosses])
				}
				language := addCommunity(f.drawPoint(nil, 1), test.idleCount+test.changedCount)
				f.trainUntilGrouped(language)
				f.runRounds(12, 6, language)
				dialect := addCommunity(f.drawPoint(language.optimum, test.distance), test.newCount)
				moveDevices(language, dialect, test.changedCount)
				var distances []float64
				for range 12 {
					for _, device := range dialect.devices {
						require.NoError(t, f.backend.Upload(t.Context(), f.prepareUpload(device)))
					}
					if f.flushEpoch(1); f.findGroup(dialect) != f.findGroup(language) {
						distances = append(distances, f.measureError(language))
					}
				}
				require.True(t, len(distances) > 0 && slices.Max(distances) < distances[0]+0.02,
					"the distances of the idle side's offers since the split are %.2f", distances)
				requireBetterThanLocalOnly(t, f.measureError(language))
				f.runRounds(6, 2, language, dialect)
				require.True(t, max(f.measureError(language), f.measureError(dialect)) < 0.2,
					"the final distances are %.2f and %.2f", f.measureError(language), f.measureError(dialect))
			})
		}
	}
}
