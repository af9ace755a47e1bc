package engine

import (
	"cmp"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// NewSuccessor returns the first state of a task that has the groups of s, and initialModel as the model of each.
// clientCounts has the number of active clients of each group to keep, and is not empty. The events retire the other groups.
// The version, the task time and the seed IDs continue those of s, so that the events of s remain valid.
func (s *State) NewSuccessor(layout Layout, initialModel Vector, clientCounts map[uint64]uint64) (_ *State, events []Event, _ error) {
	next := &State{Layout: layout, InitialModel: initialModel, Version: s.Version, TaskTime: s.TaskTime, Groups: map[uint64]*Group{}}
	isKept := func(seed *grouping.Seed) bool { return clientCounts[seed.ID] > 0 }
	// A transition_share of 0 has ended the transitions of s. It would leave the inherited groups with random centroids.
	config := s.Pool.GetConfig()
	config.TransitionShare = cmp.Or(config.TransitionShare, grouping.DefaultConfig().TransitionShare)
	var seeds []*grouping.Seed
	for _, seed := range s.Pool.ListGroups() {
		if !isKept(seed) {
			events = append(events, Event{Type: api.EventRetire, ByOperator: true, Group: seed.ID, Successor: s.Pool.FindNearestGroup(seed.GetCentroid(), isKept).ID})
			continue
		}
		seeds = append(seeds, grouping.NewInheritedSeed(seed, clientCounts[seed.ID], config, layout.SignatureSize, s.TaskTime))
		next.Groups[seed.ID] = newInitialGroup(initialModel)
		next.Groups[seed.ID].Check.Paused = s.Groups[seed.ID].Check.Paused
	}
	pool, _, err := grouping.NewPool(config, seeds).ApplyIntent(grouping.Intent{Type: grouping.IntentRenewSpares}, s.NextSeedID, s.TaskTime)
	next.Pool, next.NextSeedID = pool, s.NextSeedID+uint64(config.SpareSeeds)
	return next, events, err
}
