package inprocess

import (
	"testing"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// With label skew, signatures vary along the centroid itself, although one model suits all devices.
func TestWideSpreadOfSignaturesMakesNoDeviceUnrelated(t *testing.T) {
	f := newFleet(t)
	community := f.addCommunity(f.drawPoint(nil, 1), 40, 0)
	for index, device := range community.devices {
		// The projections range from 0.1 to 1.9.
		offset := float32(index/2) / 19
		tensor.Axpy(float32(1-2*(index%2))*0.9*offset*offset, community.optimum, device.Signature)
	}
	f.runRounds(30, 6, community)
	for _, device := range community.devices {
		base := f.getAssignment(device).Ticket.(engine.Base)
		require.True(t, base.Mass > 0, "the base of device %d is %+v, expected the mass of a trained model", device.Client, base)
	}
}
