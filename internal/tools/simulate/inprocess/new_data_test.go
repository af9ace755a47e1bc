package inprocess

import (
	"math"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// trainOnNewData returns the error of 20 devices without reports, whose data has new noise in each round.
// noiseDistance is relative to the distance of the optimum from the initial model.
func trainOnNewData(t *testing.T, noiseDistance float64, roundCount int, hasUnitSignatures bool) float64 {
	f := newFleet(t)
	community := f.addCommunity(f.drawPoint(nil, 1), 20, 0)
	for range roundCount {
		for _, device := range community.devices {
			device.trainingOffset = f.drawPoint(nil, noiseDistance)
			device.Signature = device.computeGradient(make([]float32, fleetParameterCount), device.trainingOffset)
			if hasUnitSignatures {
				tensor.Scale(float32(1/math.Sqrt(float64(tensor.Dot(device.Signature, device.Signature)))), device.Signature)
			}
		}
		f.runRounds(1, 24, community)
	}
	return f.measureError(community)
}

func TestSmallUncheckedTaskLearnsFromNewData(t *testing.T) {
	requireBetterThanLocalOnly(t, trainOnNewData(t, 2, 60, false))
}

func TestSmallUncheckedTaskWithUnitSignaturesLearnsFromNewData(t *testing.T) {
	requireBetterThanLocalOnly(t, trainOnNewData(t, 2, 60, true))
}

// The initial model has the error 1, and one round's data 4.
func TestSmallUncheckedTaskLearnsFromVeryNoisyNewData(t *testing.T) {
	actualError := trainOnNewData(t, 4, 60, false)
	require.True(t, actualError < 0.5, "the error is %.2f, expected less than 0.5", actualError)
}
