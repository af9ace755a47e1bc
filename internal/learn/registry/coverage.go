package registry

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// minCoveredSimilarity is the similarity at which, to second order, a converged model and the initial one have equal losses.
	minCoveredSimilarity = 0.5
	// minSameSimilarity is the similarity that each of two entries for the same clients has at the other's anchor.
	minSameSimilarity = 0.8
	// maxNoiseShare bounds the estimation noise that is subtracted from an anchor's squared norm.
	maxNoiseShare = 0.5
	// descentNoise is the sketch's error in a similarity at which the descent has half of its weight.
	descentNoise = 0.2
	// Similarities are noisy if the squared norm of an anchor is below maxNoisyNormShare of its clients' squared distance from it.
	maxNoisyNormShare = 0.03
)

// Coverage locates the clients of an entry in signature space. Under the zero Coverage they are unknown,
// so the entry is offered only to the clients that no other entry covers.
type Coverage struct {
	// Region is the anchor, which was the group's centroid, followed by a direction of equal length.
	//
	// The product of a signature and that direction is the client's similarity. It is 1 at the anchor, and 0 at the origin,
	// where the gradient of the initial model vanishes. The direction is the mean of two: the anchor's own, and the model's
	// descent, whose product is the first-order gain. The descent tells related languages apart, but is noisier.
	Region Vector
	// SquaredNorm is that of the anchor, without its estimation noise.
	SquaredNorm float64
	// IsNoisy is set if the anchor is too near the origin for a similarity to tell its own clients from others.
	IsNoisy bool
}

// Centroid describes the signatures of a group.
type Centroid struct {
	Values []float32
	// Noise is the expected squared error of Values, and SquaredRadius the median squared distance of a signature from it.
	Noise, SquaredRadius float64
}

// NewCoverage returns the coverage around centroid of a model with that descent, which may be nil.
// It returns the zero Coverage if centroid has no finite direction.
func NewCoverage(centroid Centroid, descent []float32) Coverage {
	squaredNorm := float64(tensor.Dot(centroid.Values, centroid.Values))
	squaredNorm -= min(centroid.Noise, maxNoiseShare*squaredNorm)
	direction, descentShare := make([]float32, len(centroid.Values)), 0.0
	if product := float64(tensor.Dot(descent, centroid.Values[:len(descent)])); product > 0 {
		meanSquare := float64(tensor.Dot(descent, descent)) / float64(len(descent))
		variance := (squaredNorm + centroid.SquaredRadius) * meanSquare / (product * product)
		descentShare = 0.5 / (1 + variance/(descentNoise*descentNoise))
		tensor.Axpy(float32(descentShare/product), descent, direction)
	}
	tensor.Axpy(float32((1-descentShare)/squaredNorm), centroid.Values, direction)
	if !tensor.IsFinite(direction) || math.IsInf(squaredNorm, 0) {
		return Coverage{}
	}
	return Coverage{
		Region: Values(slices.Concat(centroid.Values, direction)), SquaredNorm: squaredNorm,
		IsNoisy: IsNoisy(squaredNorm, centroid.SquaredRadius),
	}
}

// IsNoisy returns Coverage.IsNoisy of an anchor with squaredNorm, whose clients have Centroid.SquaredRadius.
func IsNoisy(squaredNorm, squaredRadius float64) bool {
	return squaredNorm < maxNoisyNormShare*squaredRadius
}

// loadedEntry is an entry with the values of its region, which are nil if it has none.
type loadedEntry struct {
	*Entry
	anchor, direction []float32
}

func (e loadedEntry) hasSimilarity(signature []float32, minSimilarity float32) bool {
	return e.direction != nil && tensor.Dot(signature, e.direction) >= minSimilarity
}

// hasSameClients tests both directions, since an anchor halfway between two unrelated communities has the similarity 1 at each of them.
func (e loadedEntry) hasSameClients(other loadedEntry) bool {
	return e.anchor != nil && other.hasSimilarity(e.anchor, minSameSimilarity) && e.hasSimilarity(other.anchor, minSameSimilarity)
}

// coversOwnClient reports whether the entry covers a client that has it as its head.
func (e loadedEntry) coversOwnClient(signature []float32) bool {
	return e.Coverage.IsNoisy || e.hasSimilarity(signature, minCoveredSimilarity)
}

// computeScore returns how much nearer signature is to the anchor than to the origin, in squared distance.
func (e loadedEntry) computeScore(signature []float32) float64 {
	if e.anchor == nil {
		return 0
	}
	return 2*float64(tensor.Dot(signature, e.anchor)) - e.Coverage.SquaredNorm
}
