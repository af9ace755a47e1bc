package inprocess

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// The initial model is already the optimum of the small community, so its updates hold only the noise of its few devices' data.
func TestUncheckedGroupDoesNotOverfit(t *testing.T) {
	f := newFleet(t)
	large, small := f.addCommunity(f.drawPoint(nil, 1), 30, 0), f.addCommunity(make([]float32, fleetParameterCount), 10, 0)
	for _, device := range small.devices {
		tensor.Scale(3, device.trainingOffset)
	}
	f.trainUntilGrouped(large, small)
	f.runRounds(30, 24, large, small)
	require.True(xfail.Mark(t), f.measureError(small) < 0.1, "the served model has the error %.2f, expected about the initial model's 0", f.measureError(small))
}
