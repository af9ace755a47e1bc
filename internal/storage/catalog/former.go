package catalog

import (
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// listRetainedModels returns the result of listReleasedModels for state, whichever versions this node has decoded. previous may be nil.
func (s *Store) listRetainedModels(state, previous *State) (map[string]releasedModel, error) {
	if previous != nil && previous.GetVersion()+1 == state.GetVersion() {
		return listReleasedModels(state, previous), nil
	}
	previous = nil
	for _, catalog := range state.View.FormerCatalogs {
		groups, err := s.decodeGroups(catalog.Seeds)
		if err != nil {
			return nil, err
		}
		// The names of the models depend on no centroid, so no blob is read.
		seeds := make([]*grouping.Seed, len(catalog.Seeds))
		for index, record := range catalog.Seeds {
			if seeds[index], err = grouping.UnmarshalSeed(record.Id, record.State, nil); err != nil {
				return nil, err
			}
		}
		former := &State{State: new(*state.State), Task: state.Task, View: &ledger.View{Control: state.View.Control, Catalog: catalog}}
		former.Version, former.Pool, former.Groups = catalog.Version, grouping.NewPool(state.Settings.Grouping, seeds), groups
		former.releasedModels = listReleasedModels(former, previous)
		previous = former
	}
	return listReleasedModels(state, previous), nil
}
