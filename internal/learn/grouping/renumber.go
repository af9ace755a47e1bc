package grouping

import "cmp"

// Renumber returns a copy of the seed of a backup for a task in which each key of newIDs has its value as its ID,
// and whose time is elapsedSeconds ahead. That time does not count as an absence of the seed's clients.
func (s *Seed) Renumber(newIDs map[uint64]uint64, elapsedSeconds float64) *Seed {
	next := s.Clone()
	state, ids := next.state, []*uint64{&next.ID}
	for _, boundary := range state.Boundaries {
		ids = append(ids, &boundary.Neighbor)
	}
	for _, result := range state.SplitResults {
		ids = append(ids, &result.Group)
	}
	if comparison := state.NeighborComparison; comparison != nil {
		ids = append(ids, &comparison.Neighbor)
	}
	if window := state.Aggregator.GetClosedWindow(); window != nil {
		ids = append(ids, &window.Parent)
	}
	for _, id := range ids {
		*id = cmp.Or(newIDs[*id], *id)
	}
	state.CreatedAt, state.FadedAt, state.ActiveAt = state.CreatedAt+elapsedSeconds, state.FadedAt+elapsedSeconds, state.ActiveAt+elapsedSeconds
	if state.Traffic != nil {
		state.Traffic.IntervalStartedAt += elapsedSeconds
	}
	if transition := state.Transition; transition != nil && transition.MigratedAt != nil {
		*transition.MigratedAt += elapsedSeconds
	}
	return next
}
