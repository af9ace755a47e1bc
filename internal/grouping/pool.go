package grouping

import (
	"cmp"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/tensor"
)

// Pool is an immutable set of live seeds, of which at least one is a group. It is safe for
// concurrent use.
type Pool struct {
	config Config
	seeds  []*Seed // in ID order
}

// NewPool returns the pool of seeds. It keeps the seeds but not the slice.
func NewPool(c Config, seeds []*Seed) *Pool {
	sorted := slices.Clone(seeds)
	slices.SortFunc(sorted, func(a, b *Seed) int { return cmp.Compare(a.ID, b.ID) })
	return &Pool{config: c, seeds: sorted}
}

// GetConfig returns the settings that the pool was built with.
func (p *Pool) GetConfig() Config { return p.config }

// Seeds returns the groups and spares in ID order. The caller must not modify the slice.
func (p *Pool) Seeds() []*Seed { return p.seeds }

// GetSeed returns nil if id is not live.
func (p *Pool) GetSeed(id uint64) *Seed {
	index, found := slices.BinarySearchFunc(p.seeds, id, func(s *Seed, id uint64) int { return cmp.Compare(s.ID, id) })
	if !found {
		return nil
	}
	return p.seeds[index]
}

// ListGroups returns the seeds that serve clients, in ID order.
func (p *Pool) ListGroups() []*Seed {
	return slices.DeleteFunc(slices.Clone(p.seeds), func(s *Seed) bool { return s.Spare })
}

// GetDefaultGroup returns the group with the most support. It serves clients that send no signature.
func (p *Pool) GetDefaultGroup() uint64 {
	return slices.MaxFunc(p.ListGroups(), func(a, b *Seed) int { return cmp.Compare(a.state.Support, b.state.Support) }).ID
}

// Outcome is the result of one signature's competition.
type Outcome struct {
	// Group is the nearest seed that is not a spare. It serves the client and receives the delta.
	Group uint64
	// Winner is the nearest seed and Rival the runner-up, or 0 if there is none.
	Winner, Rival uint64
	// SquaredDistance is from the signature to the winner's centroid.
	SquaredDistance float32
}

// Compete ranks the seeds by squared distance minus the centroid's own estimation noise. Without
// that correction a well-averaged seed would capture the clients of every young one.
func (p *Pool) Compete(signature []float32) Outcome {
	var outcome Outcome
	groupScore, winnerScore, rivalScore := math.Inf(1), math.Inf(1), math.Inf(1)
	for _, seed := range p.seeds {
		distance := clampStatistic(tensor.SquaredDistance(signature, seed.Centroid), 0)
		score := distance - seed.state.CentroidNoise
		if seed.state.CentroidMass == 0 {
			// The distance to an unused seed rounds to the signature's norm, which loses its direction.
			score -= 2 * clampStatistic(tensor.Dot(signature, seed.Centroid), -maxStatistic)
		}
		if !seed.Spare && score < groupScore {
			outcome.Group, groupScore = seed.ID, score
		}
		if score < winnerScore {
			outcome.Rival, rivalScore = outcome.Winner, winnerScore
			outcome.Winner, winnerScore, outcome.SquaredDistance = seed.ID, score, float32(distance)
		} else if score < rivalScore {
			outcome.Rival, rivalScore = seed.ID, score
		}
	}
	return outcome
}

// FindNearestGroup returns the other group whose centroid is nearest to seed's, or nil.
func (p *Pool) FindNearestGroup(seed *Seed) *Seed {
	var nearest *Seed
	nearestScore := math.Inf(1)
	for _, other := range p.ListGroups() {
		score := clampStatistic(tensor.SquaredDistance(seed.Centroid, other.Centroid), 0) - other.state.CentroidNoise
		if other.ID != seed.ID && score < nearestScore {
			nearest, nearestScore = other, score
		}
	}
	return nearest
}
