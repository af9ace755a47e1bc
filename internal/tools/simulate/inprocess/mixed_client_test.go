package inprocess

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestClientThatMixesTwoCommunitiesBeatsLocalTraining(t *testing.T) {
	t.Parallel()
	f := newDecidingFleet(t)
	first, second := f.addCommunity(f.drawPoint(nil, 1), 30, 30), f.addCommunity(f.drawPoint(nil, 1), 30, 30)
	f.trainUntilGrouped(first, second)
	midpoint := make([]float32, fleetParameterCount)
	tensor.Axpy(0.5, first.optimum, midpoint)
	tensor.Axpy(0.5, second.optimum, midpoint)
	mixed := f.addCommunity(midpoint, 2, 2)
	f.runRounds(10, 3, first, second, mixed)
	requireBetterThanLocalOnly(xfail.Mark(t), f.measureError(mixed))
}
