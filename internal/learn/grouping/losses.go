package grouping

import (
	"math"
	"slices"
)

// A mean of reported losses changes only by a batch of at least min_release_clients clients, in which that many have the
// largest weight. So no reading of it, and no difference of two, is one client's loss, and an erasure need not change it.
// Until then the values wait in rows, which no route shows.

// A mean of losses remembers lossMemoryShare of the group's released updates, from minLossMemory to runningMemory.
// The weights order those reports, and do not change their number.
const lossMemoryShare, minLossMemory = 0.1, 24

// recordLosses adds the losses of the epoch's updates to the seed's means.
func (p *Plan) recordLosses(seed *seedPlan) {
	var served, local, worse []*ClientValue
	for _, index := range seed.served {
		update := &p.updates[index]
		if update.BaseGroup != seed.next.ID || update.IsBaseDiscarded {
			continue // ServedLoss describes another model.
		}
		newRow := func(value float32) *ClientValue {
			// A first update has about 9 times the balance of a later one, and describes the least trained model.
			weight := math.Sqrt(update.GetWeight())
			return &ClientValue{Client: update.Client.GetContributorID(), Value: clampStatistic(value, -maxStatistic), Weight: weight}
		}
		if update.ServedLoss != nil {
			served = append(served, newRow(*update.ServedLoss))
		}
		if update.LocalLoss != nil {
			local = append(local, newRow(*update.LocalLoss))
		}
		if update.ServedLoss != nil && update.LocalLoss != nil {
			row := newRow(0)
			if *update.ServedLoss > *update.LocalLoss {
				row.Value = 1
			}
			worse = append(worse, row)
		}
	}
	// The losses of a young group fall quickly, so their means remember only the end of its history.
	memoryCount := min(max(lossMemoryShare*float64(seed.next.state.Aggregator.GetReleasedUpdateCount()), minLossMemory), runningMemory)
	state, minClientCount := seed.next.state, max(p.config.MinReleaseClients, 2)
	state.ServedLoss = state.ServedLoss.addRows(served, minClientCount, memoryCount)
	state.LocalLoss = state.LocalLoss.addRows(local, minClientCount, memoryCount)
	state.WorseThanLocal = state.WorseThanLocal.addRows(worse, minClientCount, memoryCount)
}

// addRows returns the mean after newRows, of which a client's last replaces its others. The receiver may be nil.
func (m *RunningMean) addRows(newRows []*ClientValue, minClientCount int, memoryCount float64) *RunningMean {
	if len(newRows) == 0 {
		return m
	}
	var rows []*ClientValue
	hasRow := map[uint64]bool{}
	for _, row := range slices.Backward(slices.Concat(m.GetRows(), newRows)) {
		if !hasRow[row.Client] {
			rows, hasRow[row.Client] = append(rows, row), true
		}
	}
	slices.Reverse(rows)
	if len(rows) < minClientCount {
		return &RunningMean{Value: m.GetValue(), Mass: m.GetMass(), Rows: rows}
	}
	weights := make([]float64, len(rows))
	for index, row := range rows {
		weights[index] = row.Weight
	}
	slices.Sort(weights)
	maxWeight, batch := weights[len(rows)-minClientCount], &RunningMean{}
	for _, row := range rows {
		batch.Mass += min(row.Weight, maxWeight)
		batch.Value += (row.Value - batch.Value) * min(row.Weight, maxWeight) / batch.Mass
	}
	retainedMass := m.GetMass() * math.Exp(-float64(len(rows))/memoryCount)
	return (&RunningMean{Value: m.GetValue(), Mass: retainedMass}).addValue(batch.Value, batch.Mass)
}

func (s *SeedState) eraseLossRows(isErased func(*ClientValue) bool) {
	for _, mean := range []*RunningMean{s.ServedLoss, s.LocalLoss, s.WorseThanLocal} {
		if mean != nil {
			mean.Rows = slices.DeleteFunc(mean.Rows, isErased)
		}
	}
}
