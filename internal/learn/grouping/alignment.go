package grouping

import (
	"math"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// minAlignment is the alignment below which a delta is random or negated, if the check is conclusive.
	minAlignment = 4
	// strongAlignment is the alignment from which a delta is far from failing the check.
	strongAlignment = 8
	// The check is conclusive while at least minStrongShare of a task's updates are strongly aligned, and at most
	// maxWeakShare lie between the two thresholds. Those below minAlignment are then not a tail of the others.
	minStrongShare, maxWeakShare = 0.75, 0.01
)

// MeasureAlignment returns how well a delta descends the gradient that its client's signature describes.
// deltaSketch is the delta under the task's sketch, and group is live.
//
// The result is a cosine times the square root of the dimension, so a random delta has deviation 1.
// An untrained model's delta follows the signature, and a trained model's follows the signature minus
// the centroid; the larger of the two cosines counts.
func (p *Pool) MeasureAlignment(group uint64, signature, deltaSketch []float32) int32 {
	dimension := 0
	for _, value := range deltaSketch {
		if value != 0 {
			dimension++
		}
	}
	computeDescent := func(product, squaredNorm float32) float64 {
		return -float64(product) / math.Sqrt(clampStatistic(squaredNorm, minDivisor))
	}
	centroid, product := p.GetSeed(group).GetCentroid(), tensor.Dot(deltaSketch, signature)
	descent := max(computeDescent(product, tensor.Dot(signature, signature)),
		computeDescent(product-tensor.Dot(deltaSketch, centroid), tensor.SquaredDistance(signature, centroid)))
	cosine := descent / math.Sqrt(clampStatistic(tensor.Dot(deltaSketch, deltaSketch), minDivisor))
	return int32(min(clampStatistic(cosine, -1), 1) * math.Sqrt(float64(dimension)))
}

// classifyAlignment returns the indicators, each 0 or 1, of a strong and of a weak alignment.
func classifyAlignment(alignment int32) (strong, weak float64) {
	switch {
	case alignment >= strongAlignment:
		return 1, 0
	case alignment >= minAlignment:
		return 0, 1
	default:
		return 0, 0
	}
}

// recordAlignment adds update to the shares that isAlignmentConclusive reads.
func (s *SeedState) recordAlignment(update *Update) {
	if update.Alignment != nil {
		strong, weak := classifyAlignment(*update.Alignment)
		s.StrongAlignmentShare = s.StrongAlignmentShare.addValue(strong, update.GetWeight())
		s.WeakAlignmentShare = s.WeakAlignmentShare.addValue(weak, update.GetWeight())
	}
}

// isAlignmentConclusive reports whether a low alignment identifies a faulty update on this task. That depends
// on the model and on the clients' optimizer. All groups count, by support, since faulty clients can be most of one.
func (p *Pool) isAlignmentConclusive() bool {
	var mass, support, strongSupport, weakSupport float64
	for _, seed := range p.seeds {
		if state := seed.state; state.StrongAlignmentShare != nil {
			mass += state.StrongAlignmentShare.Mass
			support += state.Support
			strongSupport += state.Support * state.StrongAlignmentShare.Value
			weakSupport += state.Support * state.WeakAlignmentShare.GetValue()
		}
	}
	return mass >= runningMemory && strongSupport > minStrongShare*support && weakSupport <= maxWeakShare*support
}

// IsMisaligned reports whether update fails the alignment check, and the check is conclusive.
func (p *Plan) IsMisaligned(update *Update) bool {
	return p.isAlignmentConclusive && update.Alignment != nil && *update.Alignment < minAlignment
}
