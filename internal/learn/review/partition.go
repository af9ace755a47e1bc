package review

import (
	"math"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// minSideClients is the fewest clients from which a side's mean and spread are estimated.
	minSideClients = 4
	// maxRelabelPasses bounds the search for a self-consistent partition.
	maxRelabelPasses = 100
	// labelTolerance is the smallest change of a label that is applied. It keeps a pass sparse.
	labelTolerance = 0.02
	// maxBroadRatio is the largest ratio of the sides of a broad partition.
	maxBroadRatio = 10
)

// partition divides a cohort into an inside and an outside, and holds the regression of those labels.
type partition struct {
	cohort *cohort
	// labels[i] is the probability that client i is inside.
	labels []float64
	// coefficients is precision times the targets, which are labels / radii.
	coefficients []float32
	// scores[i] is the prediction of client i's label from all other clients.
	scores          []float64
	inside, outside sideMoments
	// sensitivity is the mean derivative of a label with respect to its score.
	sensitivity float64
	// isHard is set if the labels were rounded in every pass.
	isHard bool
}

// sideMoments describes the scores of one side. The variance is that of a client of median radius.
type sideMoments struct{ count, mean, variance float64 }

// newPartition labels the clients at indexes as inside.
func (c *cohort) newPartition(indexes []int) *partition {
	size := len(c.members)
	p := &partition{cohort: c, labels: make([]float64, size), coefficients: make([]float32, size), scores: make([]float64, size)}
	for _, index := range indexes {
		p.setLabel(index, 1)
	}
	p.updateScores()
	return p
}

// fitPartition starts from the clients at indexes and runs at most passCount passes of expectation
// maximization on the held-out scores. Hard labels would confirm one another, and stop at the first
// few similar clients. Even soft ones shrink a broad region to its most distinct part, unless
// isBroad is set, which doubles the prior odds of the smaller side.
func (c *cohort) fitPartition(indexes []int, isBroad bool, passCount int) *partition {
	p := c.newPartition(indexes)
	for pass, hasChanged := 0, true; hasChanged && pass < passCount && p.isSeparated(); pass++ {
		logPrior := math.Log(p.inside.count / p.outside.count)
		if isBroad {
			logPrior = shrinkLogOdds(logPrior, 2)
		}
		slope, _ := p.computeDecisionLine()
		hasChanged, p.sensitivity = false, 0
		for index, logOdds := range p.computeLogOdds(logPrior) {
			if logOdds*(2*p.labels[index]-1) > 7 && math.Round(p.labels[index]) == p.labels[index] {
				continue // The label is within 0.001 of its probability.
			}
			label := 1 / (1 + math.Exp(-logOdds))
			p.sensitivity += slope * c.weights[index] * label * (1 - label) / float64(len(p.labels))
			if min(label, 1-label) < 2*labelTolerance {
				label = math.Round(label) // A remainder within labelTolerance would never be removed.
			}
			if math.Abs(label-p.labels[index]) > labelTolerance {
				p.setLabel(index, label)
				hasChanged = true
			}
		}
		p.updateScores()
		// Most fits decay slowly towards equal labels, and few recover from so low a separation.
		hasChanged = hasChanged && (pass < maxRelabelPasses/5 || p.measureSeparation() > 2)
	}
	return p
}

// isBroadShare reports whether a side is large enough for isBroad. A smaller one would fill with the other's tail.
func isBroadShare(clientCount, otherClientCount int) bool {
	return maxBroadRatio*clientCount >= otherClientCount
}

// shrinkLogOdds multiplies the odds of the less probable side by factor, up to even odds.
func shrinkLogOdds(logOdds, factor float64) float64 {
	return logOdds - min(max(logOdds, -math.Log(factor)), math.Log(factor))
}

func (p *partition) setLabel(index int, label float64) {
	p.cohort.work += float64(len(p.labels))
	tensor.Axpy(float32((label-p.labels[index])/p.cohort.radii[index]), p.cohort.precision[index], p.coefficients)
	p.labels[index] = label
}

func (p *partition) updateScores() {
	var sums [2]struct{ count, weight, score, square float64 }
	for index, label := range p.labels {
		score := label - p.cohort.folds[index].computeError(p.coefficients)
		// The other labels have also responded to this one. Removing half of that first-order feedback
		// keeps a cut through noise from confirming itself; removing all of it loses faint dialects.
		score -= min(p.sensitivity*p.cohort.couplings[index], 1) / 2 * (label - p.scores[index])
		p.scores[index] = score
		for side, share := range [2]float64{label, 1 - label} {
			sum, weight := &sums[side], share*p.cohort.weights[index]
			sum.count, sum.weight, sum.score, sum.square = sum.count+share, sum.weight+weight, sum.score+weight*score, sum.square+weight*score*score
		}
	}
	for side, moments := range [2]*sideMoments{&p.inside, &p.outside} {
		sum := sums[side]
		mean := sum.score / max(sum.weight, minVariance)
		*moments = sideMoments{sum.count, mean, max((sum.square-mean*sum.score)/max(sum.count-1, 1), minVariance)}
	}
}

func (p *partition) isSeparated() bool {
	return min(p.inside.count, p.outside.count) >= minSideClients-1 && p.inside.mean > p.outside.mean
}

// measureSeparation returns the gap between the sides' mean scores over the mean of their deviations.
func (p *partition) measureSeparation() float64 {
	return 2 * (p.inside.mean - p.outside.mean) / (math.Sqrt(p.inside.variance) + math.Sqrt(p.outside.variance))
}

// measureLeastSeparation returns the gap between the sides' mean scores over the larger of their deviations.
func (p *partition) measureLeastSeparation() float64 {
	return (p.inside.mean - p.outside.mean) / math.Sqrt(max(p.inside.variance, p.outside.variance))
}

// computeDecisionLine returns the terms of the log-likelihood ratio slope * (score - midpoint) / radius^2.
func (p *partition) computeDecisionLine() (slope, midpoint float64) {
	variance := (p.inside.count*p.inside.variance + p.outside.count*p.outside.variance) / float64(len(p.labels))
	return (p.inside.mean - p.outside.mean) / variance, (p.inside.mean + p.outside.mean) / 2
}

// computeLogOdds returns each client's held-out log-odds of being inside.
func (p *partition) computeLogOdds(logPrior float64) []float64 {
	slope, midpoint := p.computeDecisionLine()
	logOdds := make([]float64, len(p.scores))
	for index, score := range p.scores {
		logOdds[index] = slope*(score-midpoint)*p.cohort.weights[index] + logPrior
	}
	return logOdds
}

// decideInside returns the indexes of the clients whose held-out log-odds are positive.
func (p *partition) decideInside(logPrior float64) (indexes []int) {
	for index, logOdds := range p.computeLogOdds(logPrior) {
		if logOdds > 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// fitHardPartition relabels start with hard labels and even odds. Soft labels assume two normal
// distributions, and stall if a side consists of several distinct communities.
func (c *cohort) fitHardPartition(start []int) *partition {
	p := c.newPartition(start)
	for range maxRelabelPasses / 10 {
		p = c.newPartition(p.decideInside(0))
	}
	p.isHard = true
	return p
}

// selectTypical returns the indexes of the count clients whose held-out scores are the most deviations above the outside's.
func (p *partition) selectTypical(count int) []int {
	return selectLargest(len(p.scores), count, func(index int) float64 { return (p.scores[index] - p.outside.mean) / p.cohort.radii[index] })
}

// listInside returns the clients that are more probably inside than outside.
func (p *partition) listInside() (members []*member) {
	for index, label := range p.labels {
		if label > 0.5 {
			members = append(members, p.cohort.members[index])
		}
	}
	return members
}

func (p *partition) swapSides() {
	for index, label := range p.labels {
		p.setLabel(index, 1-label)
	}
	p.updateScores()
}
