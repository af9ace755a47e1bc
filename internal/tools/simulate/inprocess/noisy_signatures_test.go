package inprocess

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// Clients can add noise to their signatures, which then overstate the noise of their data.
func TestNoisySignaturesDoNotHoldModelNearInitialOne(t *testing.T) {
	f := newFleet(t)
	community := f.addCommunity(f.drawPoint(nil, 1), 20, 0)
	for _, device := range community.devices {
		device.Signature = f.drawPoint(device.Signature, 5)
	}
	f.runRounds(30, 24, community)
	require.True(t, f.measureError(community) < 0.12,
		"the served model has the error %.2f, expected at most 0.12", f.measureError(community))
}
