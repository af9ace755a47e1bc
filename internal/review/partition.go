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
	// minSideClients is the fewest clients from which a side's mean and spread are estimated.
	minSideClients = 4
	// maxRelabelPasses bounds the search for a self-consistent partition.
	maxRelabelPasses = 15
	// minExampleCountVariation is the least squared coefficient of variation that supports a regression.
	minExampleCountVariation = 0.01
	// minorityErrorCost is the cost of giving a small group's client to a large one, relative to the
	// reverse error. The aim is the worst community's loss, not the mean client's.
	minorityErrorCost = 4
)

// partition labels some clients of a cohort as inside, and holds the regression of those labels.
type partition struct {
	cohort *cohort
	labels []bool
	// coefficients is precision times the targets, which are 1 / radius inside and 0 outside.
	coefficients []float32
	// scores[i] is the prediction of client i's label from all other clients.
	scores          []float64
	inside, outside sideMoments
}

// sideMoments describes the scores of one side. The variance is that of a client of median radius.
type sideMoments struct {
	count          int
	mean, variance float64
}

// fitPartition starts from the clients at indexes and relabels every client by its cross-validated
// log-odds until the labels are stable. It returns nil if a side vanishes.
func (c *cohort) fitPartition(indexes []int) *partition {
	p := c.newPartition(indexes)
	for range maxRelabelPasses {
		if !p.isSeparated() {
			return nil
		}
		if !p.relabelClients(math.Log(p.getPriorOdds())) {
			break
		}
	}
	if !p.isSeparated() || min(p.inside.count, p.outside.count) < minSideClients {
		return nil
	}
	return p
}

func (p *partition) getPriorOdds() float64 { return float64(p.inside.count) / float64(p.outside.count) }

// relabelClients gives every client the more probable label, and reports whether any changed.
func (p *partition) relabelClients(logPrior float64) (hasChanged bool) {
	slope, midpoint := p.getDecisionLine()
	for index, score := range p.scores {
		if isInside := slope*(score-midpoint)*p.cohort.getWeight(index)+logPrior > 0; isInside != p.labels[index] {
			p.toggleLabel(index)
			hasChanged = true
		}
	}
	p.updateScores()
	return hasChanged
}

// newPartition labels the clients at indexes, which are distinct, as inside.
func (c *cohort) newPartition(indexes []int) *partition {
	size := len(c.members)
	p := &partition{cohort: c, labels: make([]bool, size), coefficients: make([]float32, size), scores: make([]float64, size)}
	for _, index := range indexes {
		p.toggleLabel(index)
	}
	p.updateScores()
	return p
}

func (p *partition) toggleLabel(index int) {
	change := float32(1 / p.cohort.radii[index])
	if p.labels[index] {
		change = -change
	}
	p.labels[index] = !p.labels[index]
	tensor.Axpy(change, p.cohort.precision[index], p.coefficients)
}

func (p *partition) updateScores() {
	for index, label := range p.labels {
		p.scores[index] = -p.cohort.radii[index] * float64(p.coefficients[index]/p.cohort.precision[index][index])
		if label {
			p.scores[index]++
		}
	}
	p.inside, p.outside = p.measureSide(true, p.cohort.getWeight), p.measureSide(false, p.cohort.getWeight)
}

func (p *partition) measureSide(side bool, getWeight func(index int) float64) sideMoments {
	var count int
	var totalWeight, sum, squareSum float64
	for index, score := range p.scores {
		if p.labels[index] == side {
			weight := getWeight(index)
			count, totalWeight, sum, squareSum = count+1, totalWeight+weight, sum+weight*score, squareSum+weight*score*score
		}
	}
	if count == 0 {
		return sideMoments{}
	}
	mean := sum / totalWeight
	return sideMoments{count: count, mean: mean, variance: max((squareSum-mean*sum)/float64(count), minVariance)}
}

func (p *partition) isSeparated() bool {
	return min(p.inside.count, p.outside.count) > 1 && p.inside.mean > p.outside.mean
}

// getDecisionLine returns the terms of the log-likelihood ratio slope * (score - midpoint) / radius^2.
// It uses the variance of the larger side, whose errors would dominate the smaller one.
func (p *partition) getDecisionLine() (slope, midpoint float64) {
	variance := p.outside.variance
	if p.inside.count > p.outside.count {
		variance = p.inside.variance
	}
	return (p.inside.mean - p.outside.mean) / variance, (p.inside.mean + p.outside.mean) / 2
}

// listSide returns the indexes of the clients whose label equals side.
func (p *partition) listSide(side bool) []int {
	var indexes []int
	for index, label := range p.labels {
		if label == side {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// makeFit expresses the decision line in signature space. priorOdds is the ratio of the inside's
// population to the outside's.
func (p *partition) makeFit(neighbor uint64, priorOdds float64) *grouping.Fit {
	c := p.cohort
	logPrior := math.Log(priorOdds)
	logPrior -= min(max(logPrior, -math.Log(minorityErrorCost)), math.Log(minorityErrorCost))
	// The discriminant reproduces the labels of the clients that it was fitted to, so they must use
	// the same prior.
	if relabeled := c.newPartition(p.listSide(true)); relabeled.relabelClients(logPrior) && relabeled.isSeparated() {
		p = relabeled
	}
	slope, midpoint := p.getDecisionLine()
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

// measureResiduals returns each client's squared distance from its own side's centroid, which
// unlike the radius excludes the distance between the sides. It also returns that squared distance,
// less its estimation noise. The unit is the median squared radius.
func (p *partition) measureResiduals() (residuals []float64, squaredShift float64) {
	c := p.cohort
	residuals = make([]float64, len(p.labels))
	// products[side][i] is the inner product of unit i with that side's centroid.
	var products [2][]float32
	sides := [2][]int{p.listSide(true), p.listSide(false)}
	for side, indexes := range sides {
		totalWeight := 0.0
		for _, index := range indexes {
			totalWeight += c.getWeight(index)
		}
		products[side] = make([]float32, len(p.labels))
		for _, index := range indexes {
			tensor.Axpy(float32(1/c.radii[index]/totalWeight), c.gram[index], products[side])
		}
		var squaredNorm, crossProduct float64
		for _, index := range indexes {
			squaredNorm += float64(products[side][index]) / c.radii[index] / totalWeight
			crossProduct += float64(products[0][index]) / c.radii[index] / totalWeight
		}
		for _, index := range indexes {
			radius := c.radii[index]
			residuals[index] = radius*radius*float64(c.gram[index][index]) - 2*radius*float64(products[side][index]) + squaredNorm
			residuals[index] = max(residuals[index], minVariance)
			squaredShift -= residuals[index] * math.Pow(c.getWeight(index)/totalWeight, 2)
		}
		squaredShift += squaredNorm - 2*float64(side)*crossProduct
	}
	return residuals, squaredShift
}

// normalizeBySide returns residuals relative to the median of each client's side.
func (p *partition) normalizeBySide(residuals []float64) []float64 {
	normalized := make([]float64, len(residuals))
	for _, side := range []bool{true, false} {
		indexes := p.listSide(side)
		values := make([]float64, len(indexes))
		for position, index := range indexes {
			values[position] = residuals[index]
		}
		median := applyRadiusFloor(values)
		for position, index := range indexes {
			normalized[index] = values[position] / median
		}
	}
	return normalized
}

// estimatePersonalVariance returns a lower bound on the part of a residual that does not shrink with
// the client's example count: the intercept of residual = a / examples + b, less two standard errors.
// It is 0 if the example counts vary too little for the regression.
func (p *partition) estimatePersonalVariance(residuals []float64, side bool) float64 {
	var inverseCounts, values, weights []float64
	totalWeight := 0.0
	for _, index := range p.listSide(side) {
		weight := p.cohort.getWeight(index) * p.cohort.getWeight(index)
		inverseCounts = append(inverseCounts, 1/float64(p.cohort.members[index].exampleCount))
		values, weights, totalWeight = append(values, residuals[index]), append(weights, weight), totalWeight+weight
	}
	count := float64(len(values))
	floats.Scale(count/totalWeight, weights)
	mean, variance := stat.MeanVariance(inverseCounts, weights)
	if variance < minExampleCountVariation*mean*mean {
		return 0
	}
	intercept, slope := stat.LinearRegression(inverseCounts, values, weights, false)
	errorVariance := max(stat.Variance(values, weights)-slope*slope*variance, 0)
	return max(intercept-2*math.Sqrt(errorVariance/count*(1+mean*mean/variance)), 0)
}

// hasOverlap reports whether at least half of the inside is among indexes, which are sorted.
func (p *partition) hasOverlap(indexes []int) bool {
	count := 0
	for _, index := range p.listSide(true) {
		if _, found := slices.BinarySearch(indexes, index); found {
			count++
		}
	}
	return 2*count >= p.inside.count
}
