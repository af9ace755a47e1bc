package baseline

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate"
)

func TestFedAdamTakesBiasCorrectedSteps(t *testing.T) {
	backend := newFedAdam([]float32{0}, 0.5, 1)
	for order, delta := range []float32{1, -3} {
		require.NoError(t, backend.Upload(t.Context(), simulate.Upload{
			Order: order, Delta: []float32{delta}, Assignment: simulate.Assignment{Ticket: uint64(order)},
		}))
	}
	require.NoError(t, backend.Flush(t.Context(), 0))
	actual := require.Value(backend.CheckIn(t.Context(), simulate.CheckIn{})).Parameters[0]
	if expected := 0.5 + 0.5*((0.9-3)/1.9)/math.Sqrt((0.99+9)/1.99); math.Abs(float64(actual)-expected) > 1e-4 {
		t.Fatalf("the parameter is %g, expected %g", actual, expected)
	}
}

func TestTuneFedAdamReachesTheBestValidSetting(t *testing.T) {
	isMeasured := map[string]bool{}
	require.NoError(t, tuneFedAdam(func(s fedAdamSetting) (float64, error) {
		if isMeasured[s.String()] || s.getBufferSize() == 0 {
			t.Fatalf("setting %q is repeated or invalid", s)
		}
		isMeasured[s.String()] = true
		return math.Abs(s.rateExponent+2) + s.bufferExponent, nil
	}))
	if expected := "rate 0.11, buffer 1"; !isMeasured[expected] {
		t.Errorf("the measured settings are %v, expected %q among them", isMeasured, expected)
	}
}
