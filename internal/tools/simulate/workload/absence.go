package workload

import (
	"cmp"
	"maps"
	"slices"
)

// absentCommunityStride selects the absent communities by size: the second largest, and every fourth after it.
const absentCommunityStride = 4

// InsertAbsence inserts an interval of absenceDays in the middle of the trace, in which some communities do not check in.
// The other clients repeat their check-ins of the first half, spread over that interval and with the same staleness.
// It returns the absent communities. With a single community, the whole task is idle.
func (w *Workload) InsertAbsence(absenceDays float64) ([]string, error) {
	middle, absenceSeconds := w.ComputeDuration()/2, absenceDays*hoursPerDay*secondsPerHour
	if err := checkRange("the absence in days", absenceDays, 0, (maxTraceSeconds-2*middle)/(hoursPerDay*secondsPerHour)); err != nil {
		return nil, err
	}
	sizes := map[string]int{}
	for index := range w.Clients {
		sizes[w.Clients[index].GetPhase(middle).Community]++
	}
	names := slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Or(sizes[b]-sizes[a], cmp.Compare(a, b)) })
	var absentNames []string
	for rank := min(1, len(names)-1); rank < len(names); rank += absentCommunityStride {
		absentNames = append(absentNames, names[rank])
	}
	delayRow := func(row CheckIn, seconds float64) CheckIn {
		row.FetchSeconds += seconds
		if !row.IsDropOut {
			row.UploadSeconds += seconds
		}
		return row
	}
	for index, row := range w.Trace {
		if row.FetchSeconds >= middle {
			w.Trace[index] = delayRow(row, absenceSeconds)
		} else if !slices.Contains(absentNames, w.Clients[row.Client].GetPhase(middle).Community) {
			w.Trace = append(w.Trace, delayRow(row, middle+row.FetchSeconds/middle*absenceSeconds-row.FetchSeconds))
		}
	}
	slices.SortStableFunc(w.Trace, func(a, b CheckIn) int { return cmp.Compare(a.FetchSeconds, b.FetchSeconds) })
	for _, client := range w.Clients {
		for index, phase := range client.Phases {
			if phase.StartSeconds > middle {
				client.Phases[index].StartSeconds += absenceSeconds
			}
		}
	}
	return absentNames, nil
}
