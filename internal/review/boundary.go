package review

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"github.com/acfl/acfl/internal/grouping"
	"github.com/acfl/acfl/internal/tensor"
)

const (
	// minorityErrorCost is the cost of giving a small group's client to a large one, relative to the
	// reverse error. The aim is the worst community's loss, not the mean client's.
	minorityErrorCost = 4
	// softLabelPasses is the number of passes of expectation maximization.
	softLabelPasses = 8
	// minProbabilityChange is the least change of a soft label that updates the regression.
	minProbabilityChange = 0.01
)

// makeFit expresses the decision line in signature space. priorOdds is the ratio of the inside's
// population to the outside's.
func (p *partition) makeFit(neighbor uint64, priorOdds float64) *grouping.Fit {
	c := p.cohort
	logPrior := math.Log(priorOdds)
	logPrior -= min(max(logPrior, -math.Log(minorityErrorCost)), math.Log(minorityErrorCost))
	// The discriminant reproduces the labels of the clients that it was fitted to, so they must use
	// the same prior.
	var indexes []int
	for index, logRatio := range p.estimateLogLikelihoodRatios() {
		if logRatio+logPrior > 0 {
			indexes = append(indexes, index)
		}
	}
	if relabeled := c.newPartition(indexes); relabeled.isSeparated() {
		p = relabeled
	}
	slope, midpoint := computeDecisionLine(p.inside, p.outside)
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
		ClientCount:         p.inside.count,
		NeighborClientCount: p.outside.count,
	}
}

// estimateLogLikelihoodRatios repeats the cross-validated regression with each client's probability
// of being inside as its label. Under hard labels, misassigned clients confirm one another.
func (p *partition) estimateLogLikelihoodRatios() []float64 {
	c, size := p.cohort, len(p.labels)
	logRatios, probabilities, complements := make([]float64, size), make([]float64, size), make([]float64, size)
	for _, index := range p.listSide(true) {
		probabilities[index] = 1
	}
	scores, coefficients := slices.Clone(p.scores), slices.Clone(p.coefficients)
	inside, outside := p.inside, p.outside
	for pass := 0; pass < softLabelPasses && inside.mean > outside.mean; pass++ {
		slope, midpoint := computeDecisionLine(inside, outside)
		for index, score := range scores {
			logRatios[index] = slope * (score - midpoint) * c.weights[index]
			probability := 1 / (1 + math.Exp(-logRatios[index])/p.getPriorOdds())
			if change := probability - probabilities[index]; math.Abs(change) > minProbabilityChange {
				c.changeLabel(coefficients, index, change)
				probabilities[index] = probability
			}
		}
		for index, probability := range probabilities {
			scores[index], complements[index] = probability-c.computeHeldOutError(coefficients, index), 1-probability
		}
		inside, outside = c.measureSoftSide(scores, probabilities), c.measureSoftSide(scores, complements)
	}
	return logRatios
}

// measureSoftSide returns the moments of a side that holds each client with the given probability.
// The mean is NaN if all probabilities are 0.
func (c *cohort) measureSoftSide(scores, probabilities []float64) sideMoments {
	weights, count := floats.MulTo(make([]float64, len(scores)), probabilities, c.weights), floats.Sum(probabilities)
	mean, variance := stat.PopMeanVariance(scores, weights)
	return sideMoments{count: int(count), mean: mean, variance: max(variance*floats.Sum(weights)/count, minVariance)}
}
