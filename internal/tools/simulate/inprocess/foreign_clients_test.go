package inprocess

import (
	"fmt"
	"slices"
	"testing"
)

// Devices of an unrelated community report in other hours than the community of 30.
// Either they get a group, or they are too few for a release.
func TestForeignClientsDoNotDegradeModel(t *testing.T) {
	for _, test := range []struct{ foreignCount, evaluatorCount, foreignEvaluatorCount int }{
		{7, 4, 7}, {7, 0, 0}, {5, 4, 5}, {5, 0, 0}, {4, 4, 4}, {4, 0, 0},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := newFleet(t)
			f.backend.options.SketchDelta = slices.Clone
			community := f.addCommunity(f.drawPoint(nil, 1), 30, test.evaluatorCount)
			foreign := f.addCommunity(f.drawPoint(nil, 1), test.foreignCount, test.foreignEvaluatorCount)
			f.trainUntilGrouped(community)
			f.runRounds(10, 1, community)
			requireBetterThanLocalOnly(t, f.measureError(community))
			var maxError float64
			for range 8 {
				for _, active := range []*fleetCommunity{foreign, community} {
					f.runRounds(4, 1, active)
					f.flushEpoch(8)
					maxError = max(maxError, f.measureError(community))
				}
			}
			requireBetterThanLocalOnly(t, maxError)
		})
	}
}
