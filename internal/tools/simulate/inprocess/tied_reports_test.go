package inprocess

import (
	"testing"
)

// An error rate on few examples is the same for most pairs of models.
func TestTiedReportsDoNotPreventReleases(t *testing.T) {
	f := newFleet(t)
	community := f.addCommunity(f.drawPoint(nil, 1), 100, 100)
	for _, device := range community.devices[10:] {
		device.Evaluate = func([]float32) float32 { return 0.5 }
	}
	f.runRounds(8, 24, community)
	requireBetterThanLocalOnly(t, f.measureError(community))
}
