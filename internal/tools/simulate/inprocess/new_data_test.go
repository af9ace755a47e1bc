package inprocess

import "testing"

// The noise of each round's data is twice the distance to the optimum, and averages out over the rounds.
func TestSmallUncheckedTaskLearnsFromNewData(t *testing.T) {
	f := newFleet(t)
	community := f.addCommunity(f.drawPoint(nil, 1), 20, 0)
	for range 60 {
		for _, device := range community.devices {
			device.trainingOffset = f.drawPoint(nil, 2)
			device.Signature = device.computeGradient(make([]float32, fleetParameterCount), device.trainingOffset)
		}
		f.runRounds(1, 24, community)
	}
	requireBetterThanLocalOnly(t, f.measureError(community))
}
