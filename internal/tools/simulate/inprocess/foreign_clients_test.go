package inprocess

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/xfail"
)

// 7 devices of an unrelated community, too few for a group, report in other hours than the community of 30.
func TestForeignClientsDoNotDegradeModel(t *testing.T) {
	for name, evaluatorCounts := range map[string][2]int{"few loss reports": {4, 7}, "no loss reports": {0, 0}} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			f.backend.options.SketchDelta = slices.Clone
			community, foreign := f.addCommunity(f.drawPoint(nil, 1), 30, evaluatorCounts[0]), f.addCommunity(f.drawPoint(nil, 1), 7, evaluatorCounts[1])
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
			requireBetterThanLocalOnly(xfail.Mark(t), maxError)
		})
	}
}
