package grouping

// minDominantShare is the share of a mean's weight from which the mean counts as one client's own value.
const minDominantShare = 0.9

// addValue returns the main client after a value of client has entered the mean with share. The receiver may be nil.
func (m *MainClient) addValue(client uint64, share float64) *MainClient {
	return m.mixWith(&MainClient{Client: client, Share: 1}, share)
}

// mixWith returns the main client of a mean that is mixed with another one, which gets share. Both may be nil.
func (m *MainClient) mixWith(other *MainClient, share float64) *MainClient {
	ownShare, otherShare := (1-share)*m.GetShare(), share*other.GetShare()
	switch {
	case m.GetClient() == other.GetClient():
		return &MainClient{Client: m.GetClient(), Share: ownShare + otherShare}
	case otherShare > ownShare:
		return &MainClient{Client: other.GetClient(), Share: otherShare}
	default:
		return &MainClient{Client: m.GetClient(), Share: ownShare}
	}
}

func (m *MainClient) isDominant() bool { return m.GetShare() >= minDominantShare }

// HasDominantClient reports whether the centroid is essentially one client's signature. No copy of it may then outlive the seed's own.
func (s *Seed) HasDominantClient() bool { return s.state.CentroidClient.isDominant() }

// EraseMainClients removes the references to clients from the seed's centroid, and the centroid if one of them dominates it.
// It modifies the seed, which must not be in a pool, and leaves Centroid to the caller if isCentroidErased is set.
func (s *Seed) EraseMainClients(clients []ClientKey) (isChanged, isCentroidErased bool) {
	isErased := func(main *MainClient) bool {
		for _, client := range clients {
			if main != nil && main.Client == client.GetContributorID() {
				isChanged = true
				return true
			}
		}
		return false
	}
	if main := s.state.CentroidClient; isErased(main) {
		if s.state.CentroidClient, isCentroidErased = (&MainClient{}), main.isDominant(); isCentroidErased {
			s.state.CentroidMass, s.state.CentroidNoise, s.state.SquaredRadius, s.state.Boundaries = 0, 0, nil, nil
		}
	}
	return isChanged, isCentroidErased
}

// NewRandomCentroid returns the centroid of the seed id while it has won no signature.
func NewRandomCentroid(id uint64, signatureSize int) []float32 {
	return newRandomSeed(id, signatureSize, 0, 0).Centroid
}

// EraseClient returns the pool in which no seed refers to one of clients, or holds its signature or losses alone.
func (p *Pool) EraseClient(clients ...ClientKey) *Pool {
	seeds := make([]*Seed, len(p.seeds))
	for index, seed := range p.seeds {
		next := seed.clone()
		if _, isCentroidErased := next.EraseMainClients(clients); isCentroidErased {
			next.Centroid = NewRandomCentroid(seed.ID, len(seed.GetCentroid()))
		}
		for _, client := range clients {
			next.state.eraseLossRows(func(row *ClientValue) bool { return row.Client == client.GetContributorID() })
			next.state.Aggregator.EraseClient(client.GetContributorID())
			next.state.eraseLocale(client)
			if traffic := next.state.Traffic; traffic != nil {
				traffic.ClientMask &^= client.getLocaleMask()
			}
		}
		seeds[index] = next
	}
	return NewPool(p.config, seeds)
}
