package inprocess

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestCollinearCommunitiesAreSplit(t *testing.T) {
	f := newFleet(t)
	middle, direction := f.addCommunity(f.drawPoint(nil, 1), 40, 40), f.drawPoint(nil, 2*localOnlyError)
	communities := []*fleetCommunity{middle}
	for _, sign := range []float32{1, -1} {
		optimum := slices.Clone(middle.optimum)
		tensor.Axpy(sign, direction, optimum)
		communities = append(communities, f.addCommunity(optimum, 40, 40))
	}
	f.trainUntilGrouped(middle)
	f.runRounds(12, 6, communities...)
	requireBetterThanLocalOnly(xfail.Mark(t), max(f.measureError(communities[1]), f.measureError(communities[2])))
}
