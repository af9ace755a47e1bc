package aggregator

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"
)

const (
	// recentClientCount is the number of clients over which medians are taken, unless an epoch has more.
	// No client, and no phase of training, affects a median after that many others have reported.
	recentClientCount = 15
	// normClientCount is the number of clients from which the median norm is known, unless MinReleaseClients is smaller.
	// As many move State.NormCeiling by a factor of 2, which is also its largest move in one epoch.
	normClientCount = 5
	// activeAge is the number of a group's updates after which a silent client no longer counts in the mean weight.
	activeAge = 20 * recentClientCount
)

// summary describes the last update of each recent client.
type summary struct {
	medianExampleCount, lowerQuartileStaleness, meanWeight float64
}

// recordUpdates adds updates to the recent ones, and advances TypicalNorm.
func (r Robust) recordUpdates(state *State, updates []Update) summary {
	recent := state.RecentUpdates
	for _, update := range recent {
		update.Age += uint64(len(updates))
	}
	for _, update := range updates {
		if update.isContributor() {
			recent = append(recent, &RecentUpdate{
				Client: update.Client, Norm: float32(update.Norm), ExampleCount: float32(update.ExampleCount),
				Staleness: float32(update.Staleness), Weight: float32(ComputeWeight(update.Balance)),
			})
		}
	}
	if recent = state.setRecentUpdates(recent); len(recent) == 0 {
		return summary{medianExampleCount: 1, meanWeight: 1}
	}
	var newCount float64
	for _, update := range recent {
		if update.Age < uint64(len(updates)) {
			newCount++
		}
	}
	if state.TypicalNorm > 0 || len(recent) >= min(normClientCount, r.MinReleaseClients) {
		median, maxFactor := computeWeightedMedian(recent, (*RecentUpdate).GetNorm), math.Exp2(min(newCount/normClientCount, 1))
		ceiling := cmp.Or(state.NormCeiling, median)
		state.NormCeiling = min(max(median, ceiling/maxFactor), ceiling*maxFactor)
		state.TypicalNorm = min(median, state.NormCeiling)
	}
	return summary{
		medianExampleCount:     computeWeightedMedian(recent, (*RecentUpdate).GetExampleCount),
		lowerQuartileStaleness: computeQuantile(recent, (*RecentUpdate).GetStaleness, 4),
		meanWeight:             computeMeanWeight(recent),
	}
}

// setRecentUpdates returns the last of updates for each client, and keeps those of the last recentClientCount clients.
func (s *State) setRecentUpdates(updates []*RecentUpdate) []*RecentUpdate {
	lastUpdates := map[uint64]*RecentUpdate{}
	for _, update := range updates {
		lastUpdates[update.Client] = update
	}
	updates = slices.DeleteFunc(updates, func(update *RecentUpdate) bool { return lastUpdates[update.Client] != update })
	s.RecentUpdates = updates[max(0, len(updates)-recentClientCount):]
	return updates
}

// AreRecentUpdatesTruncated reports whether RecentUpdates is full, so that it may lack some of the group's clients.
func (s *State) AreRecentUpdatesTruncated() bool { return len(s.RecentUpdates) >= recentClientCount }

// computeMeanWeight returns the mean weight of the active clients, without the largest: one first update could make up most of it.
func computeMeanWeight(updates []*RecentUpdate) float64 {
	var sum, largest, count float64
	for _, update := range updates {
		if weight := float64(update.Weight); update.Age < activeAge {
			sum, largest, count = sum+weight, max(largest, weight), count+1
		}
	}
	if count < 2 {
		return 1
	}
	return (sum - largest) / (count - 1)
}

// computeWeightedMedian returns the median by weight, since a minority of frequent senders can be most of the recent clients.
// No weight counts for more than the third largest: one first update could outweigh all others.
func computeWeightedMedian(updates []*RecentUpdate, getValue func(*RecentUpdate) float32) float64 {
	updates = slices.SortedStableFunc(slices.Values(updates), func(left, right *RecentUpdate) int { return cmp.Compare(right.Weight, left.Weight) })
	maxWeight := updates[min(2, len(updates)-1)].Weight
	slices.SortStableFunc(updates, func(left, right *RecentUpdate) int { return cmp.Compare(getValue(left), getValue(right)) })
	values, weights := make([]float64, len(updates)), make([]float64, len(updates))
	for index, update := range updates {
		// The quantile needs a positive total weight.
		values[index], weights[index] = float64(getValue(update)), max(float64(min(update.Weight, maxWeight)), math.SmallestNonzeroFloat32)
	}
	return stat.Quantile(0.5, stat.Empirical, values, weights)
}

// computeQuantile returns the quantile 1/divisor, rounded down.
func computeQuantile(updates []*RecentUpdate, getValue func(*RecentUpdate) float32, divisor int) float64 {
	values := make([]float32, len(updates))
	for index, update := range updates {
		values[index] = getValue(update)
	}
	slices.Sort(values)
	return float64(values[(len(values)-1)/divisor])
}
