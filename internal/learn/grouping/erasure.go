package grouping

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
