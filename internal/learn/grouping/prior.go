package grouping

import (
	"cmp"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// maxTrunkGroups and maxRelatives bound the models that one prior reads.
	maxTrunkGroups, maxRelatives = 16, 3
	// minRelativeCosine excludes a group that would explain almost nothing.
	minRelativeCosine = 0.05
	// relativeNoiseClients is the client count at which a relative's model counts for half.
	relativeNoiseClients = 3
	// A prediction is worth priorClients clients if it misses the group's centroid by as much as a typical client does.
	// A closer one is worth more in proportion, up to maxPriorClients.
	priorClients, maxPriorClients = 8, 20
)

// Term is a coefficient of one group's model.
type Term struct {
	Group       uint64
	Coefficient float64
}

// Hierarchy predicts each group's model from those of the others.
//
// A centroid is a gradient at the reference model, so to first order it is linear in the group's best model.
// The combination of centroids that approximates a group's centroid therefore also approximates its model.
// The combination starts from the trunk, the mean of the largest groups: all groups share the
// reference model's errors in rarely used parameters, which signatures hardly show.
type Hierarchy struct {
	// Trunk has coefficients that sum to 1.
	Trunk []Term

	groups []*Seed
	// offsets holds each group's centroid minus the trunk's.
	offsets      map[uint64][]float32
	clientCounts map[uint64]float64
}

// NewHierarchy returns the hierarchy of a task that has clientCount known clients.
func (p *Pool) NewHierarchy(clientCount uint64) *Hierarchy {
	h := &Hierarchy{groups: p.ListGroups(), offsets: map[uint64][]float32{}, clientCounts: map[uint64]float64{}}
	slices.SortStableFunc(h.groups, func(a, b *Seed) int { return cmp.Compare(b.state.Support, a.state.Support) })
	// Counting only the support above that of the first excluded group keeps the trunk continuous when ranks change.
	var excludedSupport, trunkSupport float64
	if len(h.groups) > maxTrunkGroups {
		excludedSupport = h.groups[maxTrunkGroups].state.Support
	}
	for rank, group := range h.groups {
		if h.clientCounts[group.ID] = p.EstimateClientCount(group, clientCount); rank < maxTrunkGroups {
			h.Trunk = append(h.Trunk, Term{Group: group.ID, Coefficient: max(group.state.Support-excludedSupport, minDivisor)})
			trunkSupport += h.Trunk[rank].Coefficient
		}
	}
	trunkCentroid := make([]float32, len(h.groups[0].GetCentroid()))
	for rank := range h.Trunk {
		h.Trunk[rank].Coefficient /= trunkSupport
		tensor.Axpy(float32(h.Trunk[rank].Coefficient), h.groups[rank].GetCentroid(), trunkCentroid)
	}
	for _, group := range h.groups {
		h.offsets[group.ID] = slices.Clone(group.GetCentroid())
		tensor.Axpy(-1, trunkCentroid, h.offsets[group.ID])
	}
	return h
}

// Prior is a prediction of one group's model.
type Prior struct {
	// Relatives have positive coefficients that sum to at most 1.
	Relatives []Term
	// TrunkShare is the remainder.
	TrunkShare float64
	// Precision is the weight of the prediction relative to that of all the group's clients.
	Precision float64
}

// FitPrior selects, by matching pursuit, the other groups whose offsets from the trunk predict that of a live group.
// releasedMass is the mass of the release that the prior is for.
func (h *Hierarchy) FitPrior(seed *Seed, releasedMass float64) Prior {
	var relatives []Term
	residual, remainingCoefficient := slices.Clone(h.offsets[seed.ID]), 1.0
	squaredNorm := clampStatistic(tensor.Dot(residual, residual), minDivisor)
	for len(relatives) < maxRelatives && remainingCoefficient > 0 {
		best, bestCosine := Term{}, minRelativeCosine
		for _, group := range h.groups {
			if group.ID == seed.ID || group.GetReleasedMass() == 0 {
				continue
			}
			offset := h.offsets[group.ID]
			variance := clampStatistic(tensor.Dot(offset, offset), minDivisor) * (1 + relativeNoiseClients/h.clientCounts[group.ID])
			product := float64(tensor.Dot(residual, offset))
			if cosine := product / math.Sqrt(variance*squaredNorm); cosine > bestCosine {
				best, bestCosine = Term{Group: group.ID, Coefficient: min(product/variance, remainingCoefficient)}, cosine
			}
		}
		if best.Group == 0 {
			break
		}
		tensor.Axpy(float32(-best.Coefficient), h.offsets[best.Group], residual)
		relatives, remainingCoefficient = append(relatives, best), remainingCoefficient-best.Coefficient
	}
	closeness := math.Sqrt(seed.state.SquaredRadius.GetValue() / clampStatistic(tensor.Dot(residual, residual), minDivisor))
	// A new group's count understates its clients.
	clientCount := max(h.clientCounts[seed.ID], releasedMass) + 1
	return Prior{Relatives: relatives, TrunkShare: remainingCoefficient, Precision: min(priorClients*closeness, maxPriorClients) / clientCount}
}
