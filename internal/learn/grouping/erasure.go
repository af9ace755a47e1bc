package grouping

import "slices"

// NewRandomCentroid returns the centroid of the seed id while it has won no signature.
func NewRandomCentroid(id uint64, signatureSize int) []float32 {
	return newRandomSeed(id, signatureSize, 0, 0).Centroid
}

// EraseClient returns the pool in which no seed refers to one of clients, or has a personal centroid with its signature.
func (p *Pool) EraseClient(clients ...ClientKey) *Pool {
	seeds := make([]*Seed, len(p.seeds))
	for index, seed := range p.seeds {
		next := seed.Clone()
		if _, isCentroidErased := next.EraseCentroidClients(clients); isCentroidErased {
			next.Centroid = NewRandomCentroid(seed.ID, len(seed.GetCentroid()))
			next.state.Revision++ // An earlier review's boundaries of this group derive from the same few signatures.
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

// HasClient reports whether a centroid of the intent was computed from the signature of one of clients.
func (i Intent) HasClient(clients []ClientKey) bool {
	return slices.ContainsFunc([]*Estimate{i.Estimate, i.ChildEstimate}, func(estimate *Estimate) bool {
		return estimate != nil && slices.ContainsFunc(estimate.Clients, func(listed *ClientShare) bool { return listed.isOneOf(clients) })
	})
}

func (s *ClientShare) isOneOf(clients []ClientKey) bool {
	return slices.ContainsFunc(clients, func(client ClientKey) bool { return client.GetContributorID() == s.Client })
}
