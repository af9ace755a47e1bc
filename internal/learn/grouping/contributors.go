package grouping

import (
	"cmp"
	"slices"
)

// A centroid is personal while fewer than min_release_clients clients have all its weight, or one has nearly all.
// A personal centroid exists only in its seed, whose state names those clients, and the erasure of any of them resets it.
// It is not copied into an entry, and no route shows it.

const (
	// minDominantShare is the share of a centroid's weight from which it counts as one client's own signature.
	minDominantShare = 0.9
	// shareTolerance exceeds the rounding error of a sum of shares.
	shareTolerance = 1e-9
)

// mixClients returns the listed clients of a centroid that has the weight 1-share of own's, and share of other's.
func (c Config) mixClients(own, other []*ClientShare, share float64) []*ClientShare {
	mixed := make([]*ClientShare, 0, len(own)+len(other))
	for _, client := range own {
		mixed = append(mixed, &ClientShare{Client: client.Client, Share: (1 - share) * client.Share})
	}
	for _, client := range other {
		index := slices.IndexFunc(mixed[:len(own)], func(listed *ClientShare) bool { return listed.Client == client.Client })
		if index < 0 {
			index, mixed = len(mixed), append(mixed, &ClientShare{Client: client.Client})
		}
		mixed[index].Share += share * client.Share
	}
	slices.SortStableFunc(mixed, func(left, right *ClientShare) int { return cmp.Compare(right.Share, left.Share) })
	return mixed[:min(len(mixed), max(c.MinReleaseClients-1, 1))]
}

func isPersonal(clients []*ClientShare) bool {
	listedShare := 0.0
	for _, client := range clients {
		listedShare += client.Share
	}
	return listedShare >= 1-shareTolerance || len(clients) > 0 && clients[0].Share >= minDominantShare
}

// HasPersonalCentroid reports whether the centroid can reveal the signature of a client.
func (s *Seed) HasPersonalCentroid() bool { return isPersonal(s.state.CentroidClients) }

// HasSharedCentroid reports whether the centroid is the mean of several clients, and so neither random nor personal.
func (s *Seed) HasSharedCentroid() bool { return s.state.CentroidMass > 0 && !s.HasPersonalCentroid() }

// EraseCentroidClients removes the references to clients from the centroid, and resets it if it is personal and has one of them.
// It modifies the seed, which must not be in a pool, and leaves Centroid to the caller if isCentroidErased is set.
func (s *Seed) EraseCentroidClients(clients []ClientKey) (isChanged, isCentroidErased bool) {
	kept := slices.DeleteFunc(slices.Clone(s.state.CentroidClients), func(listed *ClientShare) bool { return listed.isOneOf(clients) })
	isChanged = len(kept) < len(s.state.CentroidClients)
	isCentroidErased = isChanged && s.HasPersonalCentroid()
	if s.state.CentroidClients = kept; isCentroidErased {
		s.state.resetCentroid()
	}
	return isChanged, isCentroidErased
}

// resetCentroid leaves the state of a seed that has won no signature.
func (s *SeedState) resetCentroid() {
	s.CentroidMass, s.CentroidNoise, s.CentroidClients, s.SquaredRadius, s.Boundaries = 0, 0, nil, nil, nil
}
