package grouping

import (
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// maxLineageLength bounds the splits that one seed remembers.
const maxLineageLength = 16

// RecordSplit returns the pool in which the live group child descends from the live group parent since version.
func (p *Pool) RecordSplit(parent, child, version uint64) *Pool {
	lineage := append(slices.Clone(p.GetSeed(parent).state.Lineage), &Split{Parent: parent, Version: version})
	return p.SetLineage(child, lineage[max(0, len(lineage)-maxLineageLength):])
}

// SetLineage returns the pool in which the live group id has lineage, which may be nil.
func (p *Pool) SetLineage(id uint64, lineage []*Split) *Pool {
	next := p.GetSeed(id).clone()
	next.state.Lineage = lineage
	return p.replaceSeeds(0, next)
}

// IsDescendant reports whether s, which may be nil, results from splits of the group ancestor at firstVersion or later.
func (s *Seed) IsDescendant(ancestor, firstVersion uint64) bool {
	return s != nil && slices.ContainsFunc(s.state.Lineage, func(split *Split) bool { return split.Parent == ancestor && split.Version >= firstVersion })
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

// estimateSquaredDistance returns the squared distance between two centroids, without their estimation noise.
func estimateSquaredDistance(left, right *Seed) float64 {
	return float64(tensor.SquaredDistance(left.GetCentroid(), right.GetCentroid())) - left.state.CentroidNoise - right.state.CentroidNoise
}
