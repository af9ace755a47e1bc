package review

import (
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// A measurement is the result of a group's clients evaluating its served model and that of its first boundary's neighbor.
// It overrules the loss gain that signatures predict. The lag of the group's model can only lower it. So any measurement
// can keep a group, but only a current one, whose lag a trial has shown to be small, is evidence against it.

// getMeasurement returns nil if group's clients have reported no comparison within retire_after_s.
func (r *round) getMeasurement(group *grouping.Seed) *grouping.NeighborComparison {
	if measurement := group.GetState().NeighborComparison; r.now-measurement.GetStartedAt() <= r.config.RetireAfterSeconds {
		return measurement
	}
	return nil
}

// isCurrent reports whether the lag of gain is within group_cost. A small group always has some lag.
// A trial explores one direction, so a larger lag can be any multiple of its estimate.
func (r *round) isCurrent(group *grouping.Seed, gain *grouping.BoundedGain) bool {
	return gain.Lag <= r.config.GroupCost*getLossScale(group)
}

// listCurrentGains returns the bounded gains of group since the last that was not current.
func (r *round) listCurrentGains(group *grouping.Seed) []*grouping.BoundedGain {
	gains := r.getMeasurement(group).GetBoundedGains()
	for index, gain := range slices.Backward(gains) {
		if !r.isCurrent(group, gain) {
			return gains[index+1:]
		}
	}
	return gains
}

// isMeasuredBelow reports whether group's last measured loss gain over neighbor is errorCount standard errors below cost,
// and none of its bounded gains is above cost. One that is not current counts with its lag added.
func (r *round) isMeasuredBelow(group, neighbor *grouping.Seed, cost, errorCount float64) bool {
	measurement, limit := r.getMeasurement(group), cost*getLossScale(group)
	if measurement.GetNeighbor() != neighbor.ID || measurement.MeanGain+errorCount*measurement.StandardError > limit {
		return false
	}
	exceedsLimit := func(gain *grouping.BoundedGain) bool {
		return gain.MeanGain > limit || !r.isCurrent(group, gain) && gain.MeanGain+gain.Lag > limit
	}
	// The smaller of two initial groups of one community always lags. A young group has no gain to lose yet.
	return !group.HasPassedTest() ||
		(len(measurement.BoundedGains) > 0 || r.isYoung(group)) && !slices.ContainsFunc(measurement.BoundedGains, exceedsLimit)
}

// isYoung reports whether group's last measurement began within one half-life of support after its creation.
func (r *round) isYoung(group *grouping.Seed) bool {
	return group.GetState().NeighborComparison.GetStartedAt()-group.GetState().CreatedAt < r.config.SupportHalfLifeSeconds
}

// getLossScale returns the factor of a cost for a measured loss gain. For a loss below 1 the cost is relative to the loss,
// since no group could save more than all of it.
func getLossScale(group *grouping.Seed) float64 {
	if loss := group.GetState().ServedLoss; loss.GetMass() > 0 {
		return min(max(math.Abs(loss.Value), minVariance), 1)
	}
	return 1
}

// canMerge reports whether group's clients would lose at most cost under successor's model, if they report losses.
func (r *round) canMerge(group, successor *grouping.Seed, cost float64) bool {
	return r.getMeasurement(group) == nil || r.isMeasuredBelow(group, successor, cost, confidenceErrors)
}

// findMeasuredFailure returns the comparison with the neighbor whose model serves group's clients about as well as their own, or nil.
// A child starts with its parent's model, so it first trains for one half-life of support and on a mass of centroid_memory.
// This overrules the signatures, so it takes several current measurements.
func (r *round) findMeasuredFailure(group *grouping.Seed, comparisons []comparison) *comparison {
	cost, gains := mergeCostShare*r.config.GroupCost, r.listCurrentGains(group)
	if r.isYoung(group) || group.GetState().CentroidMass < r.config.CentroidMemory || len(gains) < grouping.BoundedGainCount ||
		slices.ContainsFunc(gains, func(gain *grouping.BoundedGain) bool { return gain.MeanGain+gain.Lag > cost*getLossScale(group) }) {
		return nil
	}
	for _, c := range comparisons {
		if r.isMeasuredBelow(group, c.neighbor, cost, conclusiveErrors) {
			c.Cost = cost
			return &c
		}
	}
	return nil
}

// refutedSplit describes a group that signatures supported and a measurement did not. Until expiresAt, its successor
// is not split by the same shift between the centroids, unless the predicted loss gain doubles.
type refutedSplit struct {
	successor           uint64
	shift               []float32
	lossGain, expiresAt float64
}

// minRefutedProjection is the share of a refuted shift from which another counts as the same. The shift of an
// unrelated child can hold half of it, since the successor's centroid lies between the two sides.
const minRefutedProjection = 0.75

func (r *round) addRefutedSplit(group *grouping.Seed, c *comparison) {
	shift := slices.Clone(group.GetCentroid())
	tensor.Axpy(-1, c.neighbor.GetCentroid(), shift)
	r.refutedSplits = append(r.refutedSplits, refutedSplit{c.neighbor.ID, shift, c.PredictedLossGain, r.now + r.config.RetireAfterSeconds})
}

func (r *round) isRefuted(split grouping.Intent, lossGain float64) bool {
	return slices.ContainsFunc(r.refutedSplits, func(refuted refutedSplit) bool {
		product := tensor.Dot(split.ChildEstimate.Centroid, refuted.shift) - tensor.Dot(split.Estimate.Centroid, refuted.shift)
		return refuted.successor == split.Group && mergeCostShare*lossGain < refuted.lossGain &&
			max(product, -product) > minRefutedProjection*tensor.Dot(refuted.shift, refuted.shift)
	})
}
