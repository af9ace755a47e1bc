package review

import (
	"math"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// minorityErrorCost is the cost of giving a small group's client to a large one, relative to the
// reverse error. The aim is the worst community's loss, not the mean client's.
const minorityErrorCost = 4

// computeMargin returns the log-likelihood ratio of fit's inside for signature, times its squared distance from the nearer centroid.
func computeMargin(fit *grouping.Fit, signature []float32) float64 {
	return float64(tensor.Dot(signature, fit.Discriminant)) - fit.Boundary.Offset
}

// makeFit expresses the decision line in signature space. priorOdds is the ratio of the inside's
// population to the outside's.
func (p *partition) makeFit(neighbor uint64, priorOdds float64) *grouping.Fit {
	c := p.cohort
	logPrior := shrinkLogOdds(math.Log(priorOdds), minorityErrorCost)
	// The discriminant reproduces the labels of the clients that it was fitted to, so they must be
	// the decisions under the same prior.
	if decided := c.newPartition(p.decideInside(logPrior)); decided.isSeparated() {
		p = decided
	}
	slope, midpoint := p.computeDecisionLine()
	discriminant := make([]float32, len(c.center))
	intercept := 0.0
	for index, coefficient := range p.coefficients {
		tensor.Axpy(coefficient, c.units[index], discriminant)
		intercept += float64(coefficient) * c.interceptBasis[index]
	}
	intercept *= interceptVariance * c.interceptBasis[0] * c.radii[0]
	// So far, score(x) = discriminant . (x - center) / medianRadius + intercept.
	tensor.Scale(float32(slope*c.medianRadius), discriminant)
	offset := float64(tensor.Dot(discriminant, c.center)) + slope*c.medianRadius*c.medianRadius*(midpoint-intercept)
	return &grouping.Fit{
		Boundary:            &grouping.Boundary{Neighbor: neighbor, Offset: offset, LogPrior: logPrior},
		Discriminant:        discriminant,
		ClientCount:         int(p.inside.count),
		NeighborClientCount: int(p.outside.count),
	}
}
