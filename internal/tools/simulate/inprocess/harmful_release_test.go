package inprocess

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/simulate"
)

// minOfferErrorRise is the excess over the devices' error that makes an offer harmful.
const minOfferErrorRise = 0.2

// Each case makes the cluster offer a harmful model to a trained community, whose devices must keep their own.
func TestDevicesKeepTheirModelWhateverIsOffered(t *testing.T) {
	for name, test := range map[string]struct {
		evaluatorCount int
		causeHarm      func(f *fleet, honest *fleetCommunity)
	}{
		"false reports pass bad candidates":      {30, passBadCandidates},
		"biased deltas move an unchecked model":  {0, sendBiasedDeltas},
		"a pause leaves them with another model": {0, moveToPausedGroup},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDecidingFleet(t)
			honest := f.addCommunity(f.drawPoint(nil, 1), 30, test.evaluatorCount)
			f.trainUntilGrouped(honest)
			f.runRounds(20, 1, honest)
			formerError := f.measureError(honest)
			test.causeHarm(f, honest)

			offerError := f.measureOfferError(honest)
			require.True(t, offerError > formerError+minOfferErrorRise,
				"the offer has the error %.2f, expected a rise from %.2f", offerError, formerError)
			actualError := f.measureError(honest)
			require.True(t, actualError < formerError+0.05, "the deployed error rose from %.2f to %.2f", formerError, actualError)
		})
	}
}

func (f *fleet) measureOfferError(community *fleetCommunity) float64 {
	device := community.devices[0]
	request := simulate.CheckIn{Client: device.Client, Signature: device.Signature}
	return community.measureDistance(require.Value(f.backend.CheckIn(f.t.Context(), request)).Parameters)
}

// addImpostors returns devices with the signatures of honest, which train and report for another optimum.
func (f *fleet) addImpostors(honest *fleetCommunity, deviceCount, evaluatorCount int) *fleetCommunity {
	impostors := f.addCommunity(f.drawPoint(honest.optimum, 2), deviceCount, evaluatorCount)
	for index, device := range impostors.devices {
		device.Signature = honest.devices[index].Signature
	}
	return impostors
}

// The pin keeps the impostors in the group of every honest device.
func passBadCandidates(f *fleet, honest *fleetCommunity) {
	require.Value(f.backend.Operate(f.t.Context(), api.Operation{Type: api.EventPin, Group: f.findGroup(honest)}))
	f.runRounds(30, 1, f.addImpostors(honest, 12, 12))
}

// Half of the group's devices are impostors.
// The offer's error oscillates between rounds, so after 40 of them the impostors continue until the offer is harmful.
func sendBiasedDeltas(f *fleet, honest *fleetCommunity) {
	harmfulError, impostors := f.measureError(honest)+minOfferErrorRise, f.addImpostors(honest, len(honest.devices), 0)
	f.runRounds(40, 1, honest, impostors)
	for extraCount := 0; extraCount < 40 && f.measureOfferError(honest) <= harmfulError; extraCount++ {
		f.runRounds(1, 1, honest, impostors)
	}
}

func moveToPausedGroup(f *fleet, honest *fleetCommunity) {
	other := f.addCommunity(f.drawPoint(honest.optimum, 0.7), 12, 0)
	f.trainUntilGrouped(honest, other)
	f.runRounds(3, 1, honest, other)
	require.Value(f.backend.Operate(f.t.Context(), api.Operation{Type: api.EventPause}))
	require.Value(f.backend.Operate(f.t.Context(), api.Operation{
		Type: api.EventRetire, Group: f.findGroup(honest), Successor: f.findGroup(other),
	}))
}
