package grouping

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/stat"
)

// measureMedianDistance returns the weighted median of the squared distances of the updates at indexes, and the number of clients that it stands for.
// A client counts at most once, and for less if it reports more often than the average one, so that no sender can set a seed's radius by repetition.
func measureMedianDistance(updates []Update, indexes []int) (median, clientCount float64) {
	indexes = slices.SortedStableFunc(slices.Values(indexes), func(left, right int) int {
		return cmp.Compare(clampStatistic(updates[left].SquaredDistance, minDivisor), clampStatistic(updates[right].SquaredDistance, minDivisor))
	})
	distances, weights, clientWeights := make([]float64, len(indexes)), make([]float64, len(indexes)), map[ClientKey]float64{}
	for position, index := range indexes {
		update := &updates[index]
		distances[position] = clampStatistic(update.SquaredDistance, minDivisor)
		weights[position] = min(balanceHorizon*balanceHorizon*update.GetWeight(), 1-clientWeights[update.Client])
		clientWeights[update.Client] += weights[position]
		clientCount += weights[position]
	}
	return stat.Quantile(0.5, stat.Empirical, distances, weights), clientCount
}
