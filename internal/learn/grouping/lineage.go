package grouping

import (
	"github.com/acfl/acfl/internal/learn/tensor"
)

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
