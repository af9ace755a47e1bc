package grouping

// UnmarshalSeedWithoutCentroid is UnmarshalSeed for a seed whose centroid is lost. The result competes like a seed that has won no signature.
func UnmarshalSeedWithoutCentroid(id uint64, data []byte, signatureSize int) (*Seed, error) {
	seed, err := UnmarshalSeed(id, data, NewRandomCentroid(id, signatureSize))
	if err != nil {
		return nil, err
	}
	seed.state.resetCentroid()
	return seed, nil
}

// ReplaceLostCentroid gives the mutable seed the centroid of estimate, unless that is nil.
func (p *Pool) ReplaceLostCentroid(seed *Seed, estimate *Estimate) error {
	return p.setEstimate(seed, estimate)
}
