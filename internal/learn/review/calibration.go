package review

import (
	"cmp"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// A group is a hypothesis: signatures predict a loss gain, and its clients later measure one. One young group's
// measurement is too noisy to refute its prediction, but the results of several calibrate the predictions for their
// common neighbor. They say nothing about another community, whose faint dialects also begin without a gain.
// Each result is taken at the same early stage, since any set of clients gains from a model that has memorized their data.
// It is replaced only if the group later proves to be worth group_cost.
const (
	// A group gives its result after resultHalfLives of support_half_life_s, and once it has released
	// resultMass, or one update for each of its clients.
	resultHalfLives, resultMass = 0.25, 20
	// A result expires after this multiple of retire_after_s, so that a refuted prediction is eventually tried again.
	resultExpiryMultiple = 4
	// minRefutingResults is the fewest results that refute a prediction.
	minRefutingResults = 4
	// refutationErrors is the number of standard errors by which their mean must be below the cost of keeping a group.
	refutationErrors = 3
	// A result applies to a candidate with up to these multiples of its predicted loss gain and of its client count.
	// A young group has only a part of its eventual clients.
	resultGainMultiple, resultClientMultiple = 2, 4
)

// listResults returns the results against neighbor that have not expired, in ascending order of their predicted loss gain.
func (r *round) listResults(neighbor *grouping.Seed) []*grouping.SplitResult {
	results := slices.DeleteFunc(slices.Clone(neighbor.GetState().SplitResults), func(result *grouping.SplitResult) bool {
		return r.now-result.MeasuredAt > resultExpiryMultiple*r.config.RetireAfterSeconds || r.showsOnlyLag(result)
	})
	slices.SortStableFunc(results, func(a, b *grouping.SplitResult) int { return cmp.Compare(a.PredictedGain, b.PredictedGain) })
	return results
}

// showsOnlyLag reports whether result is clearly negative. A group starts from its neighbor's model, and trials admit no worse one.
func (r *round) showsOnlyLag(result *grouping.SplitResult) bool {
	return result.MeasuredGain+confidenceErrors*result.StandardError < -mergeCostShare*r.config.GroupCost
}

// findMeasuredNeighbor returns the neighbor against which group has a current measurement that can be a result, and that measurement, or nil.
// Losses without any spread show that the two models are still the same.
func (r *round) findMeasuredNeighbor(group *grouping.Seed) (*grouping.Seed, *grouping.BoundedGain) {
	gains, requiredMass := r.listCurrentGains(group), min(resultMass, len(r.getSample(group.ID).members))
	if len(gains) == 0 {
		return nil, nil
	}
	gain := gains[len(gains)-1]
	if gain.StandardError == 0 || gain.ReleasedMass < float64(requiredMass) || gain.GroupAge < resultHalfLives*r.config.SupportHalfLifeSeconds {
		return nil, nil
	}
	return r.pool.GetSeed(r.getMeasurement(group).Neighbor), gain
}

// findDueResult returns the result, without its prediction, that group's measured neighbor lacks, or nil.
func (r *round) findDueResult(group *grouping.Seed) *grouping.SplitResult {
	neighbor, gain := r.findMeasuredNeighbor(group)
	if neighbor == nil {
		return nil
	}
	result := &grouping.SplitResult{
		Group: group.ID, ClientCount: uint32(len(r.getSample(group.ID).members)), MeasuredAt: group.GetState().CreatedAt + gain.GroupAge,
		MeasuredGain: gain.MeanGain / getLossScale(group), StandardError: gain.StandardError / getLossScale(group),
	}
	provesGain := func(result *grouping.SplitResult) bool {
		return result.MeasuredGain-confidenceErrors*result.StandardError > r.config.GroupCost
	}
	if r.showsOnlyLag(result) || slices.ContainsFunc(r.listResults(neighbor), func(stored *grouping.SplitResult) bool {
		return stored.Group == group.ID && (provesGain(stored) || !provesGain(result))
	}) {
		return nil
	}
	return result
}

// makeResult returns nil unless a result of group is due, and one of comparisons has predicted it.
func (r *round) makeResult(group *grouping.Seed, comparisons []comparison) *grouping.SplitResult {
	index := slices.IndexFunc(comparisons, func(c comparison) bool { return c.neighbor.ID == r.getMeasurement(group).GetNeighbor() })
	result := r.findDueResult(group)
	if index < 0 || !comparisons[index].meetsRequirement() || result == nil {
		return nil
	}
	result.PredictedGain = comparisons[index].PredictedLossGain
	return result
}

// isRefutedByResults reports whether groups of about clientCount clients or more, and with about lossGain or more
// as their prediction, have saved their clients nothing against neighbor. It adds the results in ascending order
// of their prediction, so those of distinct communities cannot outweigh those of faint candidates.
func (r *round) isRefutedByResults(neighbor *grouping.Seed, lossGain float64, clientCount int) bool {
	cost := mergeCostShare * r.config.GroupCost
	var count, gainingCount, sum, squareSum, squaredErrorSum float64
	for _, result := range r.listResults(neighbor) {
		if resultGainMultiple*result.PredictedGain < lossGain || resultClientMultiple*int(result.ClientCount) < clientCount {
			continue
		}
		// One noisy result must not dominate the mean or the variance.
		gain, standardError := max(result.MeasuredGain, -cost), result.StandardError
		count, sum, squareSum, squaredErrorSum = count+1, sum+gain, squareSum+gain*gain, squaredErrorSum+standardError*standardError
		// In a task that learns slowly, a true gain is still small, but already significant.
		if gain > confidenceErrors*standardError {
			gainingCount++
		}
		if count < minRefutingResults || 2*gainingCount >= count {
			continue
		}
		mean := sum / count
		variance := max((squareSum-sum*mean)/(count-1), squaredErrorSum/count)
		if mean+refutationErrors*math.Sqrt(variance/count) < cost {
			return true
		}
	}
	return false
}

// findRefutedComparison returns the comparison with the least predicted loss gain if the results refute it, or nil.
// A group that lags cannot show that it differs from those of the results.
func (r *round) findRefutedComparison(group *grouping.Seed, comparisons []comparison) *comparison {
	if r.getMeasurement(group) != nil && len(r.listCurrentGains(group)) == 0 {
		return nil
	}
	var refuted *comparison
	for index, c := range comparisons {
		if (refuted == nil || c.PredictedLossGain < refuted.PredictedLossGain) &&
			r.isRefutedByResults(c.neighbor, c.PredictedLossGain, len(r.getSample(group.ID).members)) {
			refuted = &comparisons[index]
		}
	}
	return refuted
}
