package review

import (
	"encoding/json"
	"fmt"
	"math"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// minCutShare floors the share of the cut that computeCutGain assumes. The higher gain of a cut further out
	// would delay small dialects, which costs more than the few tails that it would reject.
	minCutShare = 0.1
	// overfittedCutGain replaces a cut's gain for each client if the labels are hard, or if there are more clients
	// than dimensions. Relabeling then finds a direction in which noise has a separation of up to 3.7.
	overfittedCutGain = 7
	// lossPerSignatureNat and lossPerSquaredShift convert the two limits of a loss gain to nats an example.
	// They are calibrated on next-token models and clients with several hundred tokens.
	lossPerSignatureNat = 0.1
	lossPerSquaredShift = 2
	// These are the numbers of standard errors by which a loss gain must exceed the cost: to keep a group, to observe a candidate,
	// for a split, and for a split that is attempted thousands of times and may succeed at any attempt.
	retentionErrors  = 0.5
	plausibleErrors  = 1.0
	confidenceErrors = 2.0
	conclusiveErrors = 5.0
	// mergeCostShare is the share of group_cost that an existing group must be worth.
	mergeCostShare = 0.5
)

// requirement is the one criterion of splits and merges: a lower bound of the loss gain exceeds a cost.
// Decisions differ only in how cautious that bound is.
type requirement struct {
	// Cost is in nats an example.
	Cost float64 `json:"cost"`
	// errorCount is the distance from the predicted loss gain to the bound, in standard errors.
	errorCount float64
	// isProvisional is set if further clients may show the inside to be the tail of a topic or a sparse feature. The bound then takes
	// the larger of the sides' deviations, since a topic's clients differ in how much of it they have, and lowers the shift too.
	isProvisional bool
}

func getSplitRequirement(config grouping.Config) requirement {
	return requirement{Cost: config.GroupCost, errorCount: confidenceErrors}
}

// getMergeRequirement applies to a group that has passed a test. It is weaker than that of a split, so that decisions do not oscillate.
func getMergeRequirement(config grouping.Config) requirement {
	return requirement{Cost: mergeCostShare * config.GroupCost, errorCount: retentionErrors}
}

func getProvisionalRequirement(config grouping.Config, errorCount float64) requirement {
	return requirement{Cost: config.GroupCost, errorCount: errorCount, isProvisional: true}
}

// evidence holds the held-out statistics of a partition. Events record its exported fields.
type evidence struct {
	// ClientCount is the inside's size, and OtherClientCount the outside's.
	ClientCount      int `json:"client_count"`
	OtherClientCount int `json:"other_client_count"`
	// PredictedLossGain is the loss, in nats an example, that signatures predict separate models to save.
	// LossGainBound is its lower bound under requirement.
	PredictedLossGain float64 `json:"predicted_loss_gain"`
	LossGainBound     float64 `json:"loss_gain_bound"`
	// MeasuredLossGain is the loss that the inside's model saves it, if its clients have evaluated both models.
	MeasuredLossGain *float64 `json:"measured_loss_gain,omitempty"`
	// IsRefuted is set if the results of similar groups refute the prediction.
	IsRefuted bool `json:"refuted,omitempty"`
	// IsFeature is set if the inside is no outlier among the features of the outside.
	IsFeature bool `json:"feature,omitempty"`
	// Separation is the gap between the sides' mean scores over the mean of their deviations.
	Separation float64 `json:"separation"`
	requirement

	leastSeparation, squaredShift float64
	// chanceGain is the log-likelihood, in nats, that a signature gains from a cut through one community.
	chanceGain float64
	// effectiveCount times the squared gap is the sum of squares between the sides.
	effectiveCount float64
	// independentCount is effectiveCount over the design effect.
	independentCount float64
}

func (p *partition) measureEvidence(required requirement) evidence {
	e := evidence{ClientCount: len(p.listInside()), requirement: required}
	e.OtherClientCount = len(p.labels) - e.ClientCount
	if !p.isSeparated() || min(e.ClientCount, e.OtherClientCount) == 0 {
		return e
	}
	share := p.inside.count / float64(len(p.labels))
	e.effectiveCount = share * p.outside.count
	if e.independentCount = e.effectiveCount; p.cohort.designEffect > 1 && !p.hasArrivedLate() {
		e.independentCount /= p.cohort.designEffect
	}
	e.Separation, e.leastSeparation, e.squaredShift = p.measureSeparation(), p.measureLeastSeparation(), p.measureSquaredShift()
	if e.chanceGain = overfittedCutGain; !p.isHard && len(p.labels) <= p.cohort.dimension {
		// Along a direction that holds much of the variance, halves of one community are separated as well as a tail.
		e.chanceGain = min(computeCutGain(share)*(1+2*e.squaredShift), computeCutGain(minCutShare))
	}
	e.PredictedLossGain, e.LossGainBound = e.boundLossGain(requirement{}), e.boundLossGain(required)
	return e
}

// boundLossGain returns the lesser of two limits on what a model for each side saves, with the caution of required.
//
//   - A gradient step lowers the loss in proportion to the squared shift between the sides' mean gradients.
//     A sparse feature, such as one frequent token, has little shift, however clearly it shows.
//   - A cut through noise also has a shift, which does not last to a client's other data. What lasts is measured
//     by the log-likelihood that a held-out signature gains beyond chance.
func (e evidence) boundLossGain(required requirement) float64 {
	squaredShift, separation := e.squaredShift, e.Separation/computeBoundDivisor(required.errorCount, e.independentCount)
	if required.isProvisional {
		divisor := computeBoundDivisor(required.errorCount, e.effectiveCount)
		squaredShift, separation = squaredShift/(divisor*divisor), e.leastSeparation/divisor
	}
	return max(min(lossPerSquaredShift*squaredShift, lossPerSignatureNat*(separation*separation/2-e.chanceGain)), 0)
}

// computeBoundDivisor returns the divisor that lowers a separation or a shift of count clients by errorCount standard errors.
// Their relative error is mostly that of a deviation.
func computeBoundDivisor(errorCount, count float64) float64 {
	return 1 + errorCount/math.Sqrt(2*max(count, minVariance))
}

// computeTotalGain returns the log-likelihood, in nats, that all held-out signatures gain from a centroid for each side.
func (e evidence) computeTotalGain() float64 {
	return e.effectiveCount * e.Separation * e.Separation / 2
}

// measureSquaredShift returns the squared distance between the sides' centroids, without their estimation
// noise, relative to the median client's squared distance from the cohort's center.
func (p *partition) measureSquaredShift() float64 {
	c := p.cohort
	totalWeight := floats.Sum(c.weights)
	share := floats.Dot(p.labels, c.weights) / totalWeight
	// The weighted sum of all residuals is 0, so the inside's determines the shift.
	targets := make([]float32, len(p.labels))
	for index, label := range p.labels {
		targets[index] = float32(label / c.radii[index])
	}
	squaredNorm := 0.0
	for index, label := range p.labels {
		if squaredNorm -= (label - share) * (label - share) * c.weights[index] * float64(c.gram[index][index]); label > 0 {
			squaredNorm += float64(targets[index] * tensor.Dot(c.gram[index], targets))
		}
	}
	weight := share * (1 - share) * totalWeight
	return max(squaredNorm, 0) / max(weight*weight, minVariance)
}

// exceedsCost is false without a gain beyond chance, also at a cost of 0.
func (e evidence) exceedsCost(required requirement) bool {
	return e.boundLossGain(required) > required.Cost
}

func (e evidence) meetsRequirement() bool { return e.exceedsCost(e.requirement) }

func (e evidence) isConclusive(config grouping.Config) bool {
	return e.exceedsCost(getProvisionalRequirement(config, conclusiveErrors))
}

func (e evidence) supportsSplit(minClientCount int) bool {
	return min(e.ClientCount, e.OtherClientCount) >= minClientCount && e.meetsRequirement()
}

// computeCutGain returns half the squared separation of the given share of one normal distribution from the rest.
func computeCutGain(share float64) float64 {
	share = max(min(share, 1-share), minCutShare)
	cut := -distuv.UnitNormal.Quantile(share)
	upper, lower := distuv.UnitNormal.Prob(cut)/share, -distuv.UnitNormal.Prob(cut)/(1-share)
	separation := 2 * (upper - lower) / (math.Sqrt(1+(cut-upper)*upper) + math.Sqrt(1+(cut-lower)*lower))
	return separation * separation / 2
}

// encodeEvidence returns the JSON of an event's evidence, or a reason if a statistic is not finite.
func encodeEvidence(value any) json.RawMessage {
	data, err := json.Marshal(value)
	if err != nil {
		return fmt.Appendf(nil, `{"reason":%q}`, err.Error())
	}
	return data
}
