package engine

import (
	"context"
	"slices"

	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// A round has maxSlotCount slots, or down to minSlotCount if they would hold more than maxSlotValues.
	minSlotCount, maxSlotCount, maxSlotValues = 5, 24, 1 << 22
	// A round that needs more clients than that has a slot for each contributor, within maxLargeRoundValues.
	maxLargeRoundValues = 1 << 24
	// minRobustClientCount is the fewest values whose median one client cannot choose.
	minRobustClientCount = 3
	// clipDeviations is the distance from the median, in median absolute deviations, to which a value is clipped.
	clipDeviations = 3
	// minVarianceRatio bounds the fall of a variance in one round. Without it, the rounding of a quantized delta could give a value below 0.
	minVarianceRatio = 1.0 / 128
)

// The deltas of a round's running statistics are kept apart, because no limit on them is known beforehand: an honest
// variance can rise from 1 to 9e6 beside one that stays at 1. A slot is one client's deltas, followed by a count that
// is 0 if they were all zero or their payload was discarded. Clients share a slot only once all are taken.

func (l Layout) countStatistics() (count int) {
	for _, statistic := range l.Statistics {
		count += statistic.End - statistic.Begin
	}
	return count
}

func (l Layout) countSlots() int {
	if len(l.Statistics) == 0 {
		return 0
	}
	return min(max(maxSlotValues/l.countStatistics(), minSlotCount), maxSlotCount)
}

// countRoundSlots returns the number of slots of a round. One faulty value corrupts a shared slot, so a minority of the clients could corrupt most of them.
func (s *State) countRoundSlots() int {
	if len(s.Layout.Statistics) == 0 {
		return 0
	}
	return max(s.Layout.countSlots(), min(s.countRoundClients(), maxLargeRoundValues/(s.Layout.countStatistics()+1)))
}

// countSlotValues returns the length of the vector statisticsSum in Sums. A group's is longer if min_release_clients fell during its round.
func (s *State) countSlotValues() int { return s.countRoundSlots() * (s.Layout.countStatistics() + 1) }

// addSlots adds the slots of an epoch, which it keeps, to those of the group's round.
func (g *Group) addSlots(ctx context.Context, added []float32) error {
	if added == nil {
		return nil
	}
	reader := vectorReader{ctx: ctx}
	slots := reader.readVector(g.Vectors[statisticsSum])
	if len(slots) < len(added) {
		slots, added = added, slots
	}
	tensor.Axpy(1, added, slots[:len(added)])
	g.Vectors[statisticsSum] = Values(slots)
	return reader.err
}

// addToSlot adds the delta of the round's contributor at position.
func (l Layout) addToSlot(slots []float32, position int, delta statisticsDelta) {
	slot := make([]float32, l.countStatistics()+1)
	if delta.AddStatisticsTo(slot); tensor.Measure(slot).MaxMagnitude > 0 {
		slot[len(slot)-1] = 1
		tensor.Axpy(1, slot, slots[position*len(slot)%len(slots):][:len(slot)])
	}
}

// addRobustDelta adds the clipped mean of slots to the statistics of model. It reports false, and
// changes nothing, if they hold too few clients for minClientCount.
func (l Layout) addRobustDelta(model, slots []float32, minClientCount int) bool {
	countIndex, clientCount := l.countStatistics(), 0
	var usedSlots [][]float32
	for slot := range slices.Chunk(slots, countIndex+1) {
		if slot[countIndex] > 0 {
			usedSlots, clientCount = append(usedSlots, slot), clientCount+int(slot[countIndex])
		}
	}
	if clientCount < minClientCount || minClientCount > 1 && len(usedSlots) < minRobustClientCount {
		return false
	}
	deltas, deviations, offset := make([]float64, len(usedSlots)), make([]float64, len(usedSlots)), 0
	for _, statistic := range l.Statistics {
		for index := statistic.Begin; index < statistic.End; index, offset = index+1, offset+1 {
			for position, slot := range usedSlots {
				deltas[position] = float64(slot[offset] / slot[countIndex])
			}
			base := model[index]
			if model[index] += float32(computeClippedMean(deltas, deviations)); statistic.IsVariance {
				model[index] = max(model[index], minVarianceRatio*base)
			}
		}
	}
	return true
}

// computeClippedMean returns a value within the range of values, which a minority of them can move only by
// a multiple of the others' spread. It sorts values, and overwrites deviations, which has the same length.
func computeClippedMean(values, deviations []float64) (mean float64) {
	median, deviation := tensor.ComputeMedianDeviation(values, deviations)
	limit := clipDeviations * deviation
	for _, value := range values {
		mean += min(max(value, median-limit), median+limit) / float64(len(values))
	}
	return mean
}
