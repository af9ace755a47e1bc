package engine

import (
	"context"
	"maps"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

// The registry is the union of the groups' heads and former entries. A group stores its entries by value, so its step needs
// no other group's result. Which group stores a former entry has no effect on any offer.

// publisher makes the entries of one group in one step or edit.
type publisher struct {
	// state supplies what the step or the edit does not change.
	state    *State
	seed     *grouping.Seed
	id       registry.ID
	taskTime float64
}

func (e *Epoch) newPublisher(seed *grouping.Seed) publisher {
	return publisher{e.previous, seed, registry.ID{Group: seed.ID, Version: e.version}, e.taskTime}
}

func (e *Editor) newPublisher(id uint64) publisher {
	e.state.lastEntryIndex++
	entryID := registry.ID{Group: id, Version: e.state.Version, Index: e.state.lastEntryIndex}
	return publisher{&e.state, e.state.Pool.GetSeed(id), entryID, e.state.TaskTime}
}

// publishModel makes model the head of group, as a new entry. check.Contributors defines contributionVersion.
func (p publisher) publishModel(ctx context.Context, group *Group, model Vector, contributionVersion uint64) error {
	coverage, err := p.computeCoverage(ctx, model)
	if err != nil {
		return err
	}
	former, isChecked := group.Head, p.state.isChecked(group)
	// After a drift, or while its own clients are idle, a group's voters can be far from its centroid.
	if isChecked && group.Check.LastResult.GetForeign() && !coverage.IsNoisy {
		coverage = registry.Coverage{}
	}
	entry := &registry.Entry{ID: p.id, Model: model, Coverage: coverage, Mass: p.seed.GetReleasedMass(), IsChecked: isChecked}
	group.setHead(entry, p.id.Version, p.taskTime)
	group.addFormerEntries(former)
	if former.ID.Group != p.id.Group && !former.ID.IsInitial() {
		group.addFoldedChildren(newFoldedChild(p.id.Group, former.ID))
	}
	if contributors := group.Check.Contributors; contributors != nil {
		contributors.HeadVersion = contributionVersion
	}
	return nil
}

// computeCoverage returns the zero coverage in a private task, whose groups always offer their heads. It also does for a centroid
// that is still random, and for a personal one, since an erasure would not find the copy.
func (p publisher) computeCoverage(ctx context.Context, model Vector) (registry.Coverage, error) {
	if p.state.Privacy != nil || !p.seed.HasSharedCentroid() {
		return registry.Coverage{}, nil
	}
	var descent []float32
	if sketchDescent := p.state.Layout.SketchDescent; sketchDescent != nil {
		values, err := model.ReadValues(ctx)
		if err != nil {
			return registry.Coverage{}, err
		}
		descent = sketchDescent(values)
	}
	return newCoverage(p.seed, descent), nil
}

func newCoverage(seed *grouping.Seed, descent []float32) registry.Coverage {
	state := seed.GetState()
	centroid := registry.Centroid{Values: seed.GetCentroid(), Noise: state.CentroidNoise, SquaredRadius: state.SquaredRadius.GetValue()}
	return registry.NewCoverage(centroid, descent)
}

// setHead points the group to entry from version on.
func (g *Group) setHead(entry *registry.Entry, version uint64, taskTime float64) {
	// No client has seen a lag that began at this version.
	if lag := g.Check.Lag; lag != nil && lag.FirstVersion < version {
		g.Check.LaggingSnapshots = g.addSnapshot(g.getLaggingHistory(), version, taskTime)
	}
	if g.Head, g.ReleasedVersion = entry, version; g.Check.Contributors != nil {
		g.Check.Contributors.HeadVersion = 0
	}
	delete(g.Vectors, passedModel)
}

// addFormerEntries keeps entries in the registry once they are no head.
func (g *Group) addFormerEntries(entries ...*registry.Entry) {
	for _, entry := range entries {
		isStored := slices.ContainsFunc(g.ListEntries(), func(stored *registry.Entry) bool { return stored.ID == entry.ID })
		if !entry.ID.IsInitial() && !isStored {
			g.FormerEntries = append(g.FormerEntries, entry)
		}
	}
}

// ListEntries returns the group's part of the registry.
func (g *Group) ListEntries() []*registry.Entry {
	return append([]*registry.Entry{g.Head}, g.FormerEntries...)
}

func (s *State) loadRegistry(ctx context.Context) (registry.Registry, error) {
	var entries []*registry.Entry
	for _, seed := range s.Pool.ListGroups() {
		entries = append(entries, s.Groups[seed.ID].ListEntries()...)
	}
	return registry.Registry{}.AddEntries(ctx, entries...)
}

// loadRegistry returns the registry of the previous version. The steps of one epoch share it.
func (e *Epoch) loadRegistry(ctx context.Context) (registry.Registry, error) {
	if loaded := e.registry.Load(); loaded != nil {
		return *loaded, nil
	}
	loaded, err := e.previous.loadRegistry(ctx)
	if err == nil {
		e.registry.Store(&loaded)
	}
	return loaded, err
}

// dropObsoleteEntries ends the step of group. All groups together keep about MaxFormerEntryCount former entries at most.
func (e *Epoch) dropObsoleteEntries(ctx context.Context, group *Group) {
	if len(group.FormerEntries) == 0 {
		return
	}
	current, err := e.loadRegistry(ctx)
	if err == nil {
		current, err = current.AddEntries(ctx, group.ListEntries()...)
	}
	if err != nil {
		return // Another group's unreadable region must not stop this one. A later step drops the entries.
	}
	heads := []registry.ID{group.Head.ID}
	for _, other := range e.previous.Groups {
		heads = append(heads, other.Head.ID)
	}
	excess := current.ListExcess(heads, e.MaxFormerEntryCount)
	pausedEntries := slices.Collect(maps.Values(e.getPausedEntries()))
	group.FormerEntries = slices.DeleteFunc(group.FormerEntries, func(entry *registry.Entry) bool {
		if slices.Contains(pausedEntries, entry.ID) {
			return false
		}
		// A private task always offers the head.
		return e.previous.Privacy != nil && entry.Coverage.Region == nil || current.IsObsolete(entry.ID) || slices.Contains(excess, entry.ID)
	})
}
