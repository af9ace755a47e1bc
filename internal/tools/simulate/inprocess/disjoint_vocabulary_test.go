package inprocess

import (
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const vocabularyLength = fleetParameterCount / 2

// vocabularyDevice has a loss that depends only on the vocabularyLength parameters from firstIndex.
type vocabularyDevice struct {
	*fleetDevice
	firstIndex int
}

func (d vocabularyDevice) clearUnusedParameters(vector []float32) {
	clear(vector[:d.firstIndex])
	clear(vector[d.firstIndex+vocabularyLength:])
}

func (d vocabularyDevice) computeSquaredError(model, offset []float32) float32 {
	gradient := d.computeGradient(model, offset)
	d.clearUnusedParameters(gradient)
	return tensor.Dot(gradient, gradient) / vocabularyLength
}

func (d vocabularyDevice) measureError(model []float32) float64 {
	return math.Sqrt(float64(d.computeSquaredError(model, make([]float32, fleetParameterCount))))
}

func (f *fleet) addVocabularyDevices(deviceCount, firstIndex int) (devices []vocabularyDevice) {
	for _, added := range f.addCommunity(f.drawPoint(nil, 1), deviceCount, 0).devices {
		device, heldOutOffset := vocabularyDevice{added, firstIndex}, f.drawPoint(nil, localOnlyError)
		device.clearUnusedParameters(device.Signature)
		device.Evaluate = func(model []float32) float32 { return 1 + device.computeSquaredError(model, heldOutOffset) }
		devices = append(devices, device)
	}
	return devices
}

// runVocabularyRounds is runRounds for such devices, with rounds of 6 minutes.
func (f *fleet) runVocabularyRounds(roundCount int, devices []vocabularyDevice) {
	for range roundCount {
		for indexes := range slices.Chunk(f.random.Perm(len(devices)), (len(devices)+1)/2) {
			for _, index := range indexes {
				upload := f.prepareUpload(devices[index].fleetDevice)
				devices[index].clearUnusedParameters(upload.Delta)
				require.NoError(f.t, f.backend.Upload(f.t.Context(), upload))
			}
			f.flushEpoch(0.05)
		}
	}
}

// measureMinorityError returns the final error of minorityCount devices that join once the majority's model has converged.
func measureMinorityError(t *testing.T, minorityCount int) float64 {
	f := newFleet(t)
	f.backend.options.SketchDelta = slices.Clone
	majority, minority := f.addVocabularyDevices(30, 0), f.addVocabularyDevices(minorityCount, vocabularyLength)
	measureServedError := func(device vocabularyDevice) float64 {
		return device.measureError(f.getAssignment(device.fleetDevice).Parameters)
	}
	f.runVocabularyRounds(30, majority)
	f.runVocabularyRounds(60, slices.Concat(majority, minority))
	requireBetterThanLocalOnly(t, measureServedError(majority[0]))
	return measureServedError(minority[0])
}

func TestMinorityWithDisjointVocabularyLearns(t *testing.T) {
	for _, minorityCount := range []int{5, 7} {
		requireBetterThanLocalOnly(t, measureMinorityError(t, minorityCount))
	}
}

// The initial model has an error of about 1.
func TestDisjointMinorityBelowMinGroupClientsIsNotHarmed(t *testing.T) {
	actualError := measureMinorityError(t, 4)
	require.True(t, actualError < 1, "the minority's error is %.2f, expected less than 1", actualError)
}
