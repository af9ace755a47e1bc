package inprocess

import (
	"fmt"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestWrongMergeDoesNotTakeDialectModelAway(t *testing.T) {
	for _, distance := range []float64{0.6, 0.8, 1.2} {
		t.Run(fmt.Sprint(distance), func(t *testing.T) {
			t.Parallel()
			f := newDecidingFleet(t)
			language := f.addCommunity(f.drawPoint(nil, 1), 60, 60)
			dialect := f.addCommunity(f.drawPoint(language.optimum, distance), 15, 15)
			f.trainUntilGrouped(language, dialect)
			f.runRounds(10, 1, language, dialect)
			measureNewInstallations := func() float64 {
				for _, device := range dialect.devices {
					device.incumbent, device.Incumbent, device.Received, device.excess = nil, "", "", 1
				}
				return f.measureError(dialect)
			}
			requireBetterThanLocalOnly(t, measureNewInstallations())
			merge := api.Operation{Type: api.EventMerge, Group: f.findGroup(dialect), Successor: f.findGroup(language)}
			require.Value(f.backend.Operate(t.Context(), merge))
			requireBetterThanLocalOnly(t, measureNewInstallations())
			for epoch := 0; f.findGroup(dialect) == f.findGroup(language); epoch++ {
				require.True(t, epoch < 10, "the dialect is not split off again")
				f.flushEpoch(0.1)
			}
			head := f.backend.state.Groups[f.findGroup(dialect)].Head
			requireBetterThanLocalOnly(t, dialect.measureDistance(require.Value(head.Model.ReadValues(t.Context()))))
		})
	}
}
