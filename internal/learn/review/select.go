package review

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/internal/learn/grouping"
)

// samplesPerSecond bounds the signatures that travel to the reviewer.
const samplesPerSecond = 512

// SelectSamples chooses the updates of an epoch of elapsedSeconds whose signatures the reviewer needs, identically on every node.
// A protected update is never chosen, and does not affect the choice.
func SelectSamples(updates []grouping.Update, elapsedSeconds float64) []bool {
	unprotected := slices.DeleteFunc(slices.Clone(updates), func(update grouping.Update) bool { return update.IsProtected })
	remaining := selectUnprotectedSamples(unprotected, int(samplesPerSecond*clampInterval(elapsedSeconds)))
	isSelected := make([]bool, len(updates))
	for index := range updates {
		if !updates[index].IsProtected {
			isSelected[index], remaining = remaining[0], remaining[1:]
		}
	}
	return isSelected
}

// selectUnprotectedSamples chooses up to maxCount of updates.
// A uniform sample of a busy epoch would miss small groups and rare dialects, so it takes in turn
// from three orders: uniform, equal for each winner (spares included), and worst fit first.
func selectUnprotectedSamples(updates []grouping.Update, maxCount int) []bool {
	if len(updates) <= maxCount {
		return slices.Repeat([]bool{true}, len(updates))
	}
	// The salt changes from epoch to epoch, so that no client is always excluded.
	salt := binary.LittleEndian.Uint64(updates[0].Client[:]) + uint64(len(updates))
	hashes := make([]float64, len(updates))
	for index := range updates {
		hashes[index] = float64(xxh3.HashSeed(updates[index].Client[:], salt))
	}
	uniform := sortIndexes(hashes)
	ranks := make([]float64, len(updates))
	winCounts := map[uint64]float64{}
	for _, index := range uniform {
		winCounts[updates[index].Winner]++
		ranks[index] = winCounts[updates[index].Winner]
	}
	orders := [][]int{uniform, sortIndexes(ranks), sortIndexes(measureFits(updates))}

	isSelected := make([]bool, len(updates))
	for position, count := 0, 0; count < maxCount; position++ {
		if index := orders[position%len(orders)][position/len(orders)]; !isSelected[index] {
			isSelected[index] = true
			count++
		}
	}
	return isSelected
}

// measureFits returns a value that is lower the worse an update fits its group. Sampling noise
// makes the squared distance inversely proportional to the example count, and a shift does not.
func measureFits(updates []grouping.Update) []float64 {
	fits := make([]float64, len(updates))
	byGroup := map[uint64][]float64{}
	for index := range updates {
		update := &updates[index]
		fits[index] = float64(update.SquaredDistance) * float64(max(update.ExampleCount, 1))
		byGroup[update.Group] = append(byGroup[update.Group], fits[index])
	}
	medians := make(map[uint64]float64, len(byGroup))
	for group, values := range byGroup {
		medians[group] = max(grouping.ComputeMedian(values), minVariance)
	}
	for index := range fits {
		fits[index] /= -medians[updates[index].Group]
	}
	return fits
}

// listRange returns the integers from 0 to count - 1.
func listRange(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// sortIndexes returns the indexes of keys in ascending order of key, then of index.
func sortIndexes(keys []float64) []int {
	indexes := listRange(len(keys))
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(cmp.Compare(keys[a], keys[b]), a-b) })
	return indexes
}

// selectLargest returns the count indexes below indexCount with the largest keys, in descending order of key. count is small and positive.
func selectLargest(indexCount, count int, getKey func(index int) float64) []int {
	selected, negatedKeys := make([]int, 0, count+1), make([]float64, 0, count+1)
	for index := range indexCount {
		if key := -getKey(index); len(selected) < count || key < negatedKeys[count-1] {
			position, _ := slices.BinarySearch(negatedKeys, key)
			size := min(len(selected)+1, count)
			selected, negatedKeys = slices.Insert(selected, position, index)[:size], slices.Insert(negatedKeys, position, key)[:size]
		}
	}
	return selected
}
