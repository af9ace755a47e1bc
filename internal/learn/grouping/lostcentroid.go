package grouping

import "errors"

// UnmarshalSeedWithoutCentroid is UnmarshalSeed for a seed whose centroid is lost. The result competes like a seed that has won no signature.
func UnmarshalSeedWithoutCentroid(id uint64, data []byte, signatureSize int) (*Seed, error) {
	seed, err := UnmarshalSeed(id, data, NewRandomCentroid(id, signatureSize))
	if err != nil {
		return nil, err
	}
	seed.state.copyCentroidFields(&SeedState{})
	return seed, nil
}

// ReplaceLostCentroid gives the mutable seed the centroid of estimate, unless that is nil.
func (p *Pool) ReplaceLostCentroid(seed *Seed, estimate *Estimate) error {
	return p.setEstimate(seed, estimate)
}

// RevertCentroidReset returns the encoded state data, with the fields that UnmarshalSeedWithoutCentroid clears taken from formerData.
func RevertCentroidReset(id uint64, data, formerData []byte) ([]byte, error) {
	seed, err := UnmarshalSeed(id, data, nil)
	formerSeed, formerErr := UnmarshalSeed(id, formerData, nil)
	if err := errors.Join(err, formerErr); err != nil {
		return nil, err
	}
	seed.state.copyCentroidFields(formerSeed.state)
	return seed.MarshalState(), nil
}

func (s *SeedState) copyCentroidFields(source *SeedState) {
	s.CentroidMass, s.CentroidNoise, s.CentroidClient = source.CentroidMass, source.CentroidNoise, source.CentroidClient
	s.SquaredRadius, s.Boundaries = source.SquaredRadius, source.Boundaries
}
