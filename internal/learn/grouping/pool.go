package grouping

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/acfl/acfl/internal/learn/tensor"
)

// Pool is an immutable set of live seeds, of which at least one is a group. It is safe for
// concurrent use.
type Pool struct {
	config Config
	seeds  []*Seed // in ID order
	// squaredNorms[i] is the squared norm of seeds[i]'s centroid.
	squaredNorms []float64
	// boundaries[i] lists the boundaries that have seeds[i] on either side.
	boundaries [][]boundarySides
	// getQuantizedCentroids is lazy, since most pools of an epoch never compete.
	getQuantizedCentroids func() *tensor.QuantizedMatrix
	getMapPositions       func() map[uint64][2]float64
}

// boundarySides is a boundary with the indexes of the seed that stores it, and of its neighbor.
type boundarySides struct {
	*Boundary
	discriminant    []float32
	owner, neighbor int
}

// NewPool returns the pool of seeds. It keeps the seeds but not the slice.
func NewPool(c Config, seeds []*Seed) *Pool {
	sorted := slices.Clone(seeds)
	slices.SortFunc(sorted, func(a, b *Seed) int { return cmp.Compare(a.ID, b.ID) })
	p := &Pool{
		config: c, seeds: sorted,
		squaredNorms: make([]float64, len(sorted)), boundaries: make([][]boundarySides, len(sorted)),
	}
	p.getQuantizedCentroids, p.getMapPositions = sync.OnceValue(p.quantizeCentroids), sync.OnceValue(p.projectCentroids)
	for index, seed := range sorted {
		p.squaredNorms[index] = computeSquaredNorm(seed.GetCentroid())
		if p.IsAnchored(seed) {
			p.squaredNorms[index] = math.Inf(1) // It ranks last.
		}
		for position, boundary := range seed.state.Boundaries {
			if neighbor, found := p.findIndex(boundary.Neighbor); found && !sorted[neighbor].Spare {
				sides := boundarySides{boundary, seed.getDiscriminant(position), index, neighbor}
				p.boundaries[index] = append(p.boundaries[index], sides)
				p.boundaries[neighbor] = append(p.boundaries[neighbor], sides)
			}
		}
	}
	return p
}

func (p *Pool) findIndex(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(p.seeds, id, func(s *Seed, id uint64) int { return cmp.Compare(s.ID, id) })
}

// GetConfig returns the settings that the pool was built with.
func (p *Pool) GetConfig() Config { return p.config }

// ListSeeds returns the groups and spares in ID order. The caller must not modify the slice.
func (p *Pool) ListSeeds() []*Seed { return p.seeds }

// GetSeed returns nil if id is not live.
func (p *Pool) GetSeed(id uint64) *Seed {
	index, found := p.findIndex(id)
	if !found {
		return nil
	}
	return p.seeds[index]
}

// ListGroups returns the seeds that serve clients, in ID order.
func (p *Pool) ListGroups() []*Seed {
	return slices.DeleteFunc(slices.Clone(p.seeds), func(s *Seed) bool { return s.Spare })
}

// GetDefaultGroup returns the group with the most clients. It serves clients that send no signature.
// A private task without cohort members has no sizes, and the noisy mass decides.
func (p *Pool) GetDefaultGroup() uint64 {
	return slices.MaxFunc(p.ListGroups(), func(a, b *Seed) int {
		return cmp.Or(cmp.Compare(a.GetSize(), b.GetSize()), cmp.Compare(a.state.Aggregator.GetMeanMass(), b.state.Aggregator.GetMeanMass()))
	}).ID
}

// FindNearestGroup returns the eligible group whose centroid is nearest to point, or nil.
func (p *Pool) FindNearestGroup(point []float32, isEligible func(*Seed) bool) *Seed {
	var nearest *Seed
	nearestScore, squaredNorm := math.Inf(1), computeSquaredNorm(point)
	for _, seed := range p.seeds {
		if seed.Spare || !isEligible(seed) {
			continue
		}
		score := seed.CorrectDistance(tensor.SquaredDistance(point, seed.GetCentroid()), squaredNorm)
		if score < nearestScore {
			nearest, nearestScore = seed, score
		}
	}
	return nearest
}
