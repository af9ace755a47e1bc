package engine

import (
	"cmp"
	"context"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

// A group keeps the first checkpoint of each of its last few hours and days, and those of its last few folds.
//
// Invariant: it also keeps the checkpoint of every fold that follows a kept one, so a rollback can undo all later folds.
const (
	checkpointsPerKind = 3
	// maxFoldCount bounds a group's record. A fold beyond it is dropped together with all earlier checkpoints.
	maxFoldCount = 64
	// maxFormerGroupCount bounds the folds that one checkpoint outlasts.
	maxFormerGroupCount = 8
	secondsPerHour      = 3600
	secondsPerDay       = 24 * secondsPerHour
)

// Checkpoint is an immutable target of a rollback. It holds only entries, so a rollback reveals nothing that was not released.
type Checkpoint struct {
	Version  uint64
	TaskTime float64
	Entry    *registry.Entry
	// ServedMass is the released mass that Entry holds. It is nil if that was also the candidate, or is unknown.
	ServedMass *float64
	// Fold is nil in a periodic checkpoint.
	Fold *Fold
	// FormerGroups are the ended groups that the checkpoint has outlasted. A rollback to it withdraws their later entries too.
	FormerGroups []uint64
}

// Fold records the group that was merged or retired into a checkpoint's group, just after the checkpoint.
type Fold struct {
	Seed  SavedSeed
	Entry *registry.Entry
	// Successor is the seed of the checkpoint's group before the fold. It is nil if that is unknown.
	Successor *SavedSeed
	// Checkpoint is a periodic one of the folded group, or nil. It returns with Entry, so that a fault in that can still be rolled back.
	Checkpoint *Checkpoint
}

// selectLastingCheckpoint returns the Fold.Checkpoint of the group, whose ID is id: its oldest checkpoint that no fold follows.
// One is enough to withdraw a fault, and each keeps a model on the disks for as long as the fold's checkpoint lasts.
func (g *Group) selectLastingCheckpoint(id uint64) *Checkpoint {
	var oldest *Checkpoint
	for _, checkpoint := range slices.Backward(g.Checkpoints) {
		if checkpoint.Fold != nil {
			break
		}
		oldest = checkpoint
	}
	if oldest == nil || len(oldest.FormerGroups) >= maxFormerGroupCount {
		return nil
	}
	return &Checkpoint{
		Version: oldest.Version, TaskTime: oldest.TaskTime, Entry: oldest.Entry, ServedMass: oldest.ServedMass,
		FormerGroups: append(slices.Clip(oldest.FormerGroups), id),
	}
}

// listReturnedCheckpoints returns the checkpoints of a group that undoes fold, and starts from head.
func (s *State) listReturnedCheckpoints(fold *Fold, head *registry.Entry) []*Checkpoint {
	if fold == nil || fold.Checkpoint == nil || head.ID != fold.Entry.ID || s.isWithdrawn(fold.Checkpoint.Entry.ID) {
		return nil
	}
	return []*Checkpoint{fold.Checkpoint}
}

// loadSides returns the two seeds just before the fold. successor is nil if f.Successor is.
func (f *Fold) loadSides(ctx context.Context) (folded, successor *grouping.Seed, err error) {
	if folded, err = f.Seed.LoadSeed(ctx); err == nil && f.Successor != nil {
		successor, err = f.Successor.LoadSeed(ctx)
	}
	return folded, successor, err
}

// SavedSeed is a seed in its stored form, whose centroid is read only on demand.
type SavedSeed struct {
	ID uint64
	// State is the result of grouping.Seed.MarshalState.
	State    []byte
	Centroid Vector
}

// SaveSeed returns the stored form of seed.
func SaveSeed(seed *grouping.Seed) SavedSeed {
	return SavedSeed{ID: seed.ID, State: seed.MarshalState(), Centroid: Values(seed.Centroid)}
}

// saveFoldedSeed returns the form of seed that a Fold stores. record is nil for the successor.
func saveFoldedSeed(seed *grouping.Seed, record *grouping.FoldRecord) SavedSeed {
	stripped := seed.StripClients()
	stripped.GetState().Fold = record
	return SaveSeed(stripped)
}

// LoadSeed is the inverse of SaveSeed.
func (s SavedSeed) LoadSeed(ctx context.Context) (*grouping.Seed, error) {
	centroid, err := s.Centroid.ReadValues(ctx)
	if err != nil {
		return nil, err
	}
	return grouping.UnmarshalSeed(s.ID, s.State, centroid)
}

// addPeriodicCheckpoint adds added, unless its hour has a checkpoint.
// If the checkpoint of a fold has that version or a later one, it waits for the next release, since a rollback selects by version and undoes the folds that follow.
func (g *Group) addPeriodicCheckpoint(added *Checkpoint) {
	hasCheckpoint := slices.ContainsFunc(g.Checkpoints, func(checkpoint *Checkpoint) bool {
		if checkpoint.Fold != nil {
			return checkpoint.Version >= added.Version
		}
		return int(checkpoint.TaskTime/secondsPerHour) == int(added.TaskTime/secondsPerHour)
	})
	if !hasCheckpoint {
		g.addCheckpoint(added)
	}
}

// newCheckpoint returns a checkpoint of the group's head. fold may be nil.
func (g *Group) newCheckpoint(version uint64, taskTime float64, fold *Fold) *Checkpoint {
	checkpoint := &Checkpoint{Version: version, TaskTime: taskTime, Entry: g.Head, Fold: fold}
	if lag := g.Check.Lag; lag != nil {
		checkpoint.ServedMass = new(lag.ServedMass)
	}
	return checkpoint
}

// replaceEntries returns a copy that has replacement instead of each entry for which isReplaced is true.
func (c *Checkpoint) replaceEntries(isReplaced func(*registry.Entry) bool, replacement *registry.Entry) *Checkpoint {
	next := *c
	if isReplaced(c.Entry) {
		next.Entry = replacement
	}
	if c.Fold != nil && isReplaced(c.Fold.Entry) {
		next.Fold = new(*c.Fold)
		next.Fold.Entry, next.Fold.Checkpoint = replacement, nil
	} else if c.Fold != nil && c.Fold.Checkpoint != nil {
		next.Fold = new(*c.Fold)
		next.Fold.Checkpoint = c.Fold.Checkpoint.replaceEntries(isReplaced, replacement)
	}
	return &next
}

// addCheckpoint also drops the checkpoints that are no longer kept.
func (g *Group) addCheckpoint(added *Checkpoint) {
	g.Checkpoints = append(g.Checkpoints, added)
	var folds, hourly, daily []*Checkpoint
	for _, checkpoint := range g.Checkpoints {
		if checkpoint.Fold != nil {
			folds = append(folds, checkpoint)
			continue
		}
		hourly = append(hourly, checkpoint)
		if len(daily) == 0 || int(daily[len(daily)-1].TaskTime/secondsPerDay) != int(checkpoint.TaskTime/secondsPerDay) {
			daily = append(daily, checkpoint)
		}
	}
	var kept []*Checkpoint
	for _, kind := range [][]*Checkpoint{folds, hourly, daily} {
		kept = append(kept, kind[max(0, len(kind)-checkpointsPerKind):]...)
	}
	// A rollback selects by version, which the folds of one epoch share.
	firstVersion := slices.MinFunc(kept, func(left, right *Checkpoint) int { return cmp.Compare(left.Version, right.Version) }).Version
	if len(folds) > maxFoldCount {
		firstVersion = max(firstVersion, folds[len(folds)-maxFoldCount-1].Version+1)
	}
	g.Checkpoints = slices.DeleteFunc(g.Checkpoints, func(checkpoint *Checkpoint) bool {
		return checkpoint.Version < firstVersion || checkpoint.Fold == nil && !slices.Contains(kept, checkpoint)
	})
}
