package engine

import (
	"cmp"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

// Renumber returns the state of a backup as that of a live task at version and taskTime. The seeds in newIDs get those IDs.
// All stored times move by the same amount, so the time since the backup counts as no absence of updates or reports.
//
// Every entry gets an ID of version, in its former order. So no ID names two models, whatever the two histories
// have published or withdrawn, and ReplacedVersion can withdraw all that devices hold.
func (s *State) Renumber(newIDs map[uint64]uint64, version uint64, taskTime float64) (*State, error) {
	next, elapsedSeconds := *s, taskTime-s.TaskTime
	next.Version, next.ReplacedVersion, next.TaskTime, next.Groups = version, version, taskTime, map[uint64]*Group{}
	var seeds []*grouping.Seed
	for _, seed := range s.Pool.ListSeeds() {
		seeds = append(seeds, seed.Renumber(newIDs, elapsedSeconds))
	}
	next.Pool = grouping.NewPool(s.Pool.GetConfig(), seeds)
	var entries []**registry.Entry
	var savedSeeds []*SavedSeed
	// The release checks name entries only by their IDs, which each of these functions stores once they are renumbered.
	var storeIDs []func()
	addID := func(id registry.ID, store func(registry.ID)) {
		entry := new(&registry.Entry{ID: id})
		entries, storeIDs = append(entries, entry), append(storeIDs, func() { store((*entry).ID) })
	}
	for id, former := range s.Groups {
		group := former.clone()
		next.Groups[cmp.Or(newIDs[id], id)], group.Withdrawals = group, nil
		if newIDs[id] != 0 {
			group.CreatedVersion = version
		}
		grouping.ShiftTimes(group.Check, elapsedSeconds)
		group.Check.Contributors.RestartCount()
		if gain := group.Check.Gain; gain != nil {
			gain.RunnerUp = cmp.Or(newIDs[gain.RunnerUp], gain.RunnerUp)
		}
		addID(group.getPausedEntry(), group.setPausedEntry)
		for index, child := range group.Check.FoldedChildren {
			addID(getOrigin(child), func(origin registry.ID) {
				group.Check.FoldedChildren[index] = newFoldedChild(cmp.Or(newIDs[child.Group], child.Group), origin)
			})
		}
		entries = append(entries, &group.Head)
		for index := range group.FormerEntries {
			entries = append(entries, &group.FormerEntries[index])
		}
		for index := range group.Checkpoints {
			checkpoint := new(*group.Checkpoints[index])
			checkpoint.TaskTime += elapsedSeconds
			group.Checkpoints[index], entries = checkpoint, append(entries, &checkpoint.Entry)
			if checkpoint.Fold == nil {
				continue
			}
			fold := new(*checkpoint.Fold)
			checkpoint.Fold, entries, savedSeeds = fold, append(entries, &fold.Entry), append(savedSeeds, &fold.Seed)
			if fold.Checkpoint != nil {
				fold.Checkpoint = new(*fold.Checkpoint)
				fold.Checkpoint.TaskTime += elapsedSeconds
				entries = append(entries, &fold.Checkpoint.Entry)
			}
			if fold.Successor != nil {
				fold.Successor = new(*fold.Successor)
				savedSeeds = append(savedSeeds, fold.Successor)
			}
		}
	}
	renumberEntries(entries, newIDs, version)
	for _, storeID := range storeIDs {
		storeID()
	}
	for _, saved := range savedSeeds {
		seed, err := grouping.UnmarshalSeed(saved.ID, saved.State, nil)
		if err != nil {
			return nil, err
		}
		seed = seed.Renumber(newIDs, elapsedSeconds)
		saved.ID, saved.State = seed.ID, seed.MarshalState()
	}
	return &next, nil
}

// RestartClientCounts prepares the groups for a ledger in which every client's next update counts as its first.
// It changes nothing and returns false if a group has no count yet, since its estimate will be that of the ledger's clients.
func (e *Editor) RestartClientCounts() bool {
	groups := e.state.Pool.ListGroups()
	if slices.ContainsFunc(groups, func(group *grouping.Seed) bool { return group.GetState().ClientCount == nil }) {
		return false
	}
	for _, group := range groups {
		e.replacePool(e.state.Pool.RestartClientCount(group))
	}
	return true
}

// renumberEntries points each element of entries to a copy with its new ID.
func renumberEntries(entries []**registry.Entry, newIDs map[uint64]uint64, version uint64) {
	slices.SortFunc(entries, func(left, right **registry.Entry) int { return (*left).ID.Compare((*right).ID) })
	var formerID, newID registry.ID
	for _, pointer := range entries {
		entry := **pointer
		if entry.ID != formerID {
			formerID, newID = entry.ID, registry.ID{Group: cmp.Or(newIDs[entry.ID.Group], entry.ID.Group), Version: version, Index: newID.Index + 1}
		}
		entry.ID = newID
		*pointer = &entry
	}
}
