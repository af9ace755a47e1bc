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
	// minCutShare floors the share of the cut that ChanceGain assumes. The higher gain of a cut further out
	// would delay small dialects, which costs more than the few tails that it would reject.
	minCutShare = 0.1
	// overfittedCutGain replaces a cut's gain for each client if the labels are hard, or if there are more clients
	// than dimensions. Relabeling then finds a direction in which noise has a separation of up to 3.7.
	overfittedCutGain = 7
	// lossPerSignatureNat and lossPerSquaredShift convert the two limits of predictLossGain to nats an example.
	// They are calibrated on next-token models and clients with several hundred tokens.
	lossPerSignatureNat = 0.01
	lossPerSquaredShift = 2
	// confidenceErrors is the half-width of a loss gain's confidence interval, in standard errors.
	// conclusiveErrors is that for a decision that is attempted thousands of times and may succeed at any attempt.
	confidenceErrors = 2.0
	conclusiveErrors = 4.0
	// mergeCostShare is the share of group_cost that an existing group must be worth, where no confidence interval
	// separates the split from the merge.
	mergeCostShare = 0.5
)

// requirement is what two sets of clients must show to be separate groups.
type requirement struct {
	// Cost is the least loss gain, in nats an example.
	Cost float64 `json:"cost"`
	// Threshold is the least Benefit.
	Threshold float64 `json:"threshold"`
}

func getSplitRequirement(config grouping.Config) requirement {
	return requirement{Cost: config.GroupCost, Threshold: config.SplitBenefit}
}

// evidence holds the held-out statistics of a partition. Events record it. The loss gains say what a group is
// worth, and Benefit says whether the sample shows a difference between the sides at all.
type evidence struct {
	// ClientCount is the inside's size, and OtherClientCount the outside's.
	ClientCount      int `json:"client_count"`
	OtherClientCount int `json:"other_client_count"`
	// PredictedLossGain is the loss, in nats an example, that signatures predict separate models to save.
	PredictedLossGain float64 `json:"predicted_loss_gain"`
	// MeasuredLossGain is the loss that the inside's model saves it, if its clients have evaluated both models.
	MeasuredLossGain *float64 `json:"measured_loss_gain,omitempty"`
	// Separation is the gap between the sides' mean scores over the mean of their deviations.
	Separation float64 `json:"separation"`
	// Gain is the log-likelihood, in nats, that the independent held-out signatures gain from a centroid for each side.
	Gain float64 `json:"gain"`
	// ChanceGain is the Gain of a cut through one normally distributed community.
	ChanceGain float64 `json:"chance_gain"`
	// Benefit is Gain minus ChanceGain, over the square root of the effective client count, with which
	// the error of that difference grows.
	Benefit float64 `json:"benefit"`
	requirement
}

func (p *partition) measureEvidence(required requirement) evidence {
	e := evidence{ClientCount: len(p.listInside()), requirement: required}
	e.OtherClientCount = len(p.labels) - e.ClientCount
	if !p.isSeparated() || min(e.ClientCount, e.OtherClientCount) == 0 {
		return e
	}
	e.PredictedLossGain = p.predictLossGain()
	share := p.inside.count / float64(len(p.labels))
	// The sum of squares between independent clients' sides is effectiveCount times the squared gap.
	effectiveCount := share * p.outside.count
	if p.cohort.designEffect > 1 && !p.hasArrivedLate() {
		effectiveCount /= p.cohort.designEffect
	}
	e.Separation = p.measureSeparation()
	e.Gain, e.ChanceGain = effectiveCount*e.Separation*e.Separation/2, effectiveCount*computeCutGain(share)
	if p.isHard || len(p.labels) > p.cohort.dimension {
		e.ChanceGain = effectiveCount * overfittedCutGain
	}
	e.Benefit = (e.Gain - e.ChanceGain) / math.Sqrt(effectiveCount)
	return e
}

// predictLossGain returns the lesser of two limits on what a model for each side can save.
//
//   - A gradient step lowers the loss in proportion to the squared shift between the sides' mean gradients.
//     A sparse feature, such as one frequent token, has little shift, however clearly it shows.
//   - One model serves a side only as far as its clients share that shift. The log-likelihood that a client's signature gains
//     measures this, at the larger of the sides' deviations. A topic's clients differ in how much of it they have; a dialect's do not.
func (p *partition) predictLossGain() float64 {
	gap := max(p.inside.mean-p.outside.mean, 0)
	return min(lossPerSquaredShift*p.measureSquaredShift(), lossPerSignatureNat*gap*gap/(2*max(p.inside.variance, p.outside.variance)))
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

// boundLossGain returns PredictedLossGain moved by errorCount standard errors of its logarithm, which are mostly those of a variance.
func (e evidence) boundLossGain(errorCount float64) float64 {
	return e.PredictedLossGain * math.Exp(errorCount*math.Sqrt(2/float64(max(min(e.ClientCount, e.OtherClientCount), 1))))
}

// meetsRequirement reports whether the sides differ, and their loss gain may reach the cost.
func (e evidence) meetsRequirement() bool {
	return e.Benefit >= e.Threshold && e.boundLossGain(confidenceErrors) >= e.Cost
}

// exceedsCost reports whether the loss gain is errorCount standard errors above the cost.
func (e evidence) exceedsCost(errorCount float64) bool { return e.boundLossGain(-errorCount) >= e.Cost }

func (e evidence) supportsSplit(config grouping.Config) bool {
	return min(e.ClientCount, e.OtherClientCount) >= config.MinGroupClients && e.meetsRequirement()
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
