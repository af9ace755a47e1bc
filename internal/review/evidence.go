package review

import (
	"encoding/json"
	"fmt"
	"math"

	"github.com/acfl/acfl/internal/grouping"
)

// Positions between the larger side's mean score (0) and the smaller side's (1).
const (
	valleyPosition, valleyHalfWidth = 0.5, 0.15
	modePosition, modeHalfWidth     = 1.0, 0.25
)

// clearSeparationMultiple is a multiple of split_separation.
const clearSeparationMultiple = 2

// evidence holds the cross-validated statistics of a partition. Events record it.
type evidence struct {
	// ClientCount is the smaller side's size, and OtherClientCount the larger side's.
	ClientCount      int `json:"client_count"`
	OtherClientCount int `json:"other_client_count"`
	// Separation is the gap between the sides' mean scores over the mean of their deviations.
	Separation float64 `json:"separation"`
	// Dependence is 1 for independent clients. It is larger if the typical client has close
	// neighbors, as when several clients share each topic.
	Dependence float64 `json:"dependence"`
	// Strength is Separation times the square root of the number of independent clients on the
	// smaller side.
	Strength float64 `json:"evidence"`
	// EffectSize is the share that the shift between the sides has in a client's lasting difference
	// from the larger side. The rest is personal.
	EffectSize float64 `json:"effect_size"`
	// ValleyRatio is the number of low-noise clients midway between the sides over the number
	// around the smaller side's mean. It exceeds 1 for the tail of a single population.
	ValleyRatio float64 `json:"valley_ratio"`
	// SelectionRatio is the gap over the largest gap that a search would find among independent
	// clients of a single population.
	SelectionRatio float64 `json:"selection_ratio"`
}

// measureEvidence evaluates a fitted partition, whose cohort was chosen from populationSize clients.
func (p *partition) measureEvidence(populationSize int) evidence {
	absoluteResiduals, squaredShift := p.measureResiduals()
	residuals := p.normalizeBySide(absoluteResiduals)
	getWeight := func(index int) float64 { return 1 / residuals[index] }
	smallerSide := p.inside.count <= p.outside.count
	smaller, larger := p.measureSide(smallerSide, getWeight), p.measureSide(!smallerSide, getWeight)
	gap := math.Abs(smaller.mean - larger.mean)
	smallerDeviation, largerDeviation := math.Sqrt(smaller.variance), math.Sqrt(larger.variance)

	valleyCount, modeCount := 0.5, 0.5
	var affinities []float64
	for index, score := range p.scores {
		if p.labels[index] != smallerSide {
			affinities = append(affinities, p.cohort.affinities[index])
		}
		position := (score - larger.mean) / (smaller.mean - larger.mean)
		if residuals[index] <= 1 && math.Abs(position-valleyPosition) < valleyHalfWidth {
			valleyCount++
		} else if residuals[index] <= 1 && math.Abs(position-modePosition) < modeHalfWidth {
			modeCount++
		}
	}
	dependence := max(grouping.ComputeMedian(affinities), 1)
	// The densest m of n independent clients score about 2 sqrt(ln(e n / m)) deviations each.
	chanceGap := 2 * largerDeviation * math.Sqrt(1+math.Log(float64(max(populationSize, len(p.labels)))/float64(smaller.count)))
	separation := 2 * gap / (smallerDeviation + largerDeviation)
	return evidence{
		ClientCount: smaller.count, OtherClientCount: larger.count,
		Separation:     separation,
		Dependence:     dependence,
		Strength:       separation * math.Sqrt(float64(smaller.count-minSideClients+1)) / dependence,
		EffectSize:     squaredShift / max(squaredShift+p.estimatePersonalVariance(absoluteResiduals, !smallerSide), minVariance),
		ValleyRatio:    valleyCount / modeCount,
		SelectionRatio: gap / chanceGap,
	}
}

// supportsSplit reports whether the smaller side may become a group.
func (e evidence) supportsSplit(c grouping.Config) bool {
	return e.ClientCount >= c.MinGroupClients && e.supportsConfirming(c)
}

// supportsConfirming reports whether the sides are two communities, to the standard of a new group.
func (e evidence) supportsConfirming(c grouping.Config) bool {
	return e.Separation >= c.SplitSeparation && e.Strength >= c.SplitEvidence &&
		e.hasValley() && e.SelectionRatio > 1 && (e.EffectSize >= c.SplitEffectSize || e.isClear(c))
}

// hasValley reports whether ValleyRatio is below 1. Dependent clients come in clusters, between
// which shallow valleys are common, so their limit is lower.
func (e evidence) hasValley() bool {
	return e.ValleyRatio*e.Dependence*e.Dependence < 1
}

// supportsKeeping applies the lower standard of an existing group, so that decisions do not oscillate.
func (e evidence) supportsKeeping(c grouping.Config) bool {
	return e.Separation >= c.MergeSeparation && e.Strength >= c.MergeEvidence &&
		(e.EffectSize >= c.MergeEffectSize || e.isClear(c))
}

// isClear reports whether the sides are so far apart that no finer test is needed.
func (e evidence) isClear(c grouping.Config) bool {
	return e.Separation >= clearSeparationMultiple*c.SplitSeparation
}

// encodeEvidence returns the JSON of an event's evidence, or a reason if a statistic is not finite.
func encodeEvidence(value any) json.RawMessage {
	data, err := json.Marshal(value)
	if err != nil {
		return fmt.Appendf(nil, `{"reason":%q}`, err.Error())
	}
	return data
}
