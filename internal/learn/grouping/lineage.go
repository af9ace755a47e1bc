package grouping

import (
	"maps"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// LossPerSquaredShift converts a squared distance between two centroids, relative to that of their clients, to nats an example.
const LossPerSquaredShift = 2

// minCentroidClients is the number of clients from which a centroid identifies their community.
const minCentroidClients = 4

// Split records that a group was split off from Parent at Version.
type Split struct{ Parent, Version uint64 }

// Lineage has the split that created each group, live or ended. It lacks a group that a rollback has restored:
// that group continues a folded one, so the rollback of an earlier fold must not replace its model.
// It is immutable, and is derived from the events instead of being stored.
type Lineage map[uint64]Split

// AddSplit returns the lineage in which child results from split.
func (l Lineage) AddSplit(child uint64, split Split) Lineage {
	next := Lineage{child: split}
	maps.Copy(next, l)
	return next
}

// RemoveSplit returns the lineage in which child has no parent.
func (l Lineage) RemoveSplit(child uint64) Lineage {
	next := maps.Clone(l)
	delete(next, child)
	return next
}

// IsDescendant reports whether seed, which may be nil, results from splits of the group ancestor at firstVersion or later.
func (l Lineage) IsDescendant(seed *Seed, ancestor, firstVersion uint64) bool {
	if seed == nil {
		return false
	}
	for split, found := l[seed.ID]; found && split.Version >= firstVersion; split, found = l[split.Parent] {
		if split.Parent == ancestor {
			return true
		}
	}
	return false
}

// FindCoincidentGroup returns the live group that has the clients of saved, one side of an earlier fold, or nil.
// otherSide is nil if the fold's other side is unknown.
//
// Without estimation noise, the squared distance between two centroids of one community is 0, and that between two communities is about
// that from a group to its nearest neighbor, or that between the sides. The threshold is halfway. Those groups can all be distant,
// so the centroid must also be nearer to saved than the median client of saved was.
func (p *Pool) FindCoincidentGroup(saved, otherSide *Seed) *Seed {
	if saved.state.CentroidMass == 0 {
		return nil // Its centroid is random.
	}
	nearest := p.FindNearestGroup(saved.GetCentroid(), func(*Seed) bool { return true })
	neighbor := p.FindNearestGroup(nearest.GetCentroid(), func(seed *Seed) bool { return seed != nearest })
	squaredDistance, radius := estimateSquaredDistance(saved, nearest), saved.state.SquaredRadius
	// The two sides can be parts of one community, whose squared distance is only an estimation error.
	if neighbor != nil && squaredDistance > estimateSquaredDistance(neighbor, nearest)/2 || radius != nil && squaredDistance > radius.Value ||
		otherSide != nil && squaredDistance > max(estimateSquaredDistance(saved, otherSide)/2, saved.state.CentroidNoise+nearest.state.CentroidNoise) {
		return nil
	}
	return nearest
}

// IsSameCommunity reports whether the centroid of other is too near to that of saved for the reviewer to keep a group for each.
func (p *Pool) IsSameCommunity(saved, other *Seed) bool {
	// The noise of a few signatures would explain the distance to any community.
	if minCentroidClients*saved.state.CentroidNoise > saved.state.SquaredRadius.GetValue() {
		return false
	}
	limit := p.config.GroupCost / LossPerSquaredShift * saved.state.SquaredRadius.GetValue()
	// The noise of a running mean is underrated if its clients report repeatedly.
	return estimateSquaredDistance(saved, other) <= limit+saved.state.CentroidNoise+other.state.CentroidNoise
}

// estimateSquaredDistance returns the squared distance between two centroids, without their estimation noise.
func estimateSquaredDistance(left, right *Seed) float64 {
	return float64(tensor.SquaredDistance(left.GetCentroid(), right.GetCentroid())) - left.state.CentroidNoise - right.state.CentroidNoise
}
