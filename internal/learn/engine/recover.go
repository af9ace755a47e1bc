package engine

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
)

// Unit is a part of a group's state that is lost and recovered only as a whole. Every vector belongs to one.
//
// The learner is derived, so it is reset as soon as a majority of the nodes lacks one of its vectors.
// The other units hold acknowledged updates or served models, and only an operator's discard gives them up.
type Unit string

// The units, with their recovery. Events store these names.
const (
	// UnitEntry is a model that clients can get. It is withdrawn, and a group that served it returns to an earlier one.
	UnitEntry Unit = "entry"
	// UnitCoverage is computed again from the centroid of the group that published its entry. Without one, the entry is lost.
	UnitCoverage Unit = "coverage"
	// UnitCheckpoint is dropped.
	UnitCheckpoint Unit = "checkpoint"
	// UnitCandidate restarts from the served model.
	UnitCandidate Unit = "candidate"
	// UnitBuffer is emptied.
	UnitBuffer Unit = "buffer"
	// UnitWorkingModel restarts from the candidate.
	UnitWorkingModel Unit = "working_model"
	// UnitCentroid is estimated by the driver.
	UnitCentroid Unit = "centroid"
	// UnitLearner has every other vector, and is reset.
	UnitLearner Unit = "learner"
)

// Recovery describes what one group has lost.
type Recovery struct {
	Units []Unit `json:"lost_units"`
	// RemovedUpdateCount counts the updates of the buffer, and DroppedUpdateCount those that only the candidate held.
	RemovedUpdateCount uint64 `json:"removed_update_count,omitempty"`
	DroppedUpdateCount uint64 `json:"dropped_update_count,omitempty"`
	// RestoredEntry is the new head, if the former one was lost. WithdrawnMass is the weight of the updates that were served after it.
	RestoredEntry string  `json:"restored_entry,omitempty"`
	WithdrawnMass float64 `json:"withdrawn_mass,omitempty"`
}

// NewEvent returns the event of the recovery of group.
func (r Recovery) NewEvent(group uint64, byOperator bool) Event {
	evidence, _ := json.Marshal(r) // Strings and finite numbers always encode.
	return Event{Type: api.EventDiscard, ByOperator: byOperator, Group: group, Evidence: evidence}
}

// IsBufferPart reports whether the vector with that name is a part of the buffer. A driver stores the parts as one blob.
func IsBufferPart(name string) bool { return aggregator.IsBufferSum(name) || name == statisticsSum }

func getUnit(name string) Unit {
	switch {
	case name == CandidateModel:
		return UnitCandidate
	case name == ReleasedSum:
		return UnitWorkingModel
	case IsBufferPart(name):
		return UnitBuffer
	default:
		return UnitLearner
	}
}

// ListVectors returns the vectors of the group, but not of its checkpoints, that belong to unit. Some can be nil.
func (g *Group) ListVectors(unit Unit) (vectors []Vector) {
	if unit == UnitEntry {
		return listEntryVectors(g.ListEntries()...)
	}
	for name, vector := range g.Vectors {
		if getUnit(name) == unit {
			vectors = append(vectors, vector)
		}
	}
	return vectors
}

// ListStoredVectors returns every vector that the group or one of its checkpoints refers to, each under a distinct name.
func (g *Group) ListStoredVectors() map[string]Vector {
	vectors := maps.Clone(g.Vectors)
	for index, vector := range g.ListVectors(UnitEntry) {
		vectors[fmt.Sprintf("entry vector %d", index)] = vector
	}
	for _, checkpoint := range g.Checkpoints {
		for _, vector := range checkpoint.listVectors() {
			vectors[fmt.Sprintf("checkpoint vector %d", len(vectors))] = vector
		}
	}
	maps.DeleteFunc(vectors, func(_ string, vector Vector) bool { return vector == nil })
	return vectors
}

func (g *Group) deleteVectors(unit Unit) {
	maps.DeleteFunc(g.Vectors, func(name string, _ Vector) bool { return getUnit(name) == unit })
}

// RecoverUnits returns a state that refers to no vector for which isLost is true, and the recovery of each group that it
// changed. isLost must be false for nil. Nothing is read, so all nodes that agree on the lost vectors get the same state.
//
// The next epoch is planned from the result, so it applies its updates as any other does, and copies nothing that is
// lost. The changes belong to that epoch's version, and it must step the recovered groups with BufferSeed.
func (s *State) RecoverUnits(isLost func(Vector) bool) (*State, map[uint64]Recovery) {
	next, recoveries := NewEditor(s).GetState(), map[uint64]Recovery{}
	seeds := slices.Clone(s.Pool.ListSeeds())
	for index, seed := range seeds {
		if seed.Spare {
			continue
		}
		seed, group := seed.Clone(), s.Groups[seed.ID].clone()
		if recovery := s.recoverGroup(seed, group, isLost); len(recovery.Units) > 0 {
			seeds[index], next.Groups[seed.ID], recoveries[seed.ID] = seed, group, recovery
		}
	}
	next.Pool = grouping.NewPool(s.Pool.GetConfig(), seeds)
	return next, recoveries
}

func (s *State) recoverGroup(seed *grouping.Seed, group *Group, isLost func(Vector) bool) (recovery Recovery) {
	if s.rebuildCoverages(group, isLost) {
		recovery.Units = append(recovery.Units, UnitCoverage)
	}
	former, state := group.clone(), seed.GetState()
	for _, unit := range []Unit{UnitEntry, UnitCandidate, UnitBuffer, UnitWorkingModel, UnitLearner} {
		if slices.ContainsFunc(former.ListVectors(unit), isLost) {
			recovery.Units = append(recovery.Units, unit)
		}
	}
	hasLost := func(unit Unit) bool { return slices.Contains(recovery.Units, unit) }
	isHeadLost := s.withdrawLostEntries(seed, group, isLost)
	if isHeadLost {
		recovery.RestoredEntry, recovery.WithdrawnMass = group.Head.ID.String(), former.Head.Mass
		// The mass of an entry is that of the group which published it.
		if group.Head.ID.Group == former.Head.ID.Group {
			recovery.WithdrawnMass = max(0, former.Head.Mass-group.Head.Mass)
		}
	}
	group.Checkpoints = slices.DeleteFunc(group.Checkpoints, func(checkpoint *Checkpoint) bool {
		return slices.ContainsFunc(checkpoint.listVectors(), isLost)
	})
	if len(group.Checkpoints) < len(former.Checkpoints) {
		recovery.Units = append(recovery.Units, UnitCheckpoint)
	}
	// The learner's vectors describe the way from the served model to the candidate.
	if isHeadLost || hasLost(UnitCandidate) || hasLost(UnitLearner) {
		group.resetLearner(state)
	}
	if hasLost(UnitCandidate) {
		recovery.DroppedUpdateCount = group.Check.Lag.GetUnservedUpdateCount()
		group.Check.DroppedUpdateCount += recovery.DroppedUpdateCount
		group.restartCandidate(s.Version + 1)
	}
	if hasLost(UnitBuffer) {
		recovery.RemovedUpdateCount = state.Aggregator.EmptyBuffer()
		group.deleteVectors(UnitBuffer)
	}
	if hasLost(UnitCandidate) || hasLost(UnitBuffer) {
		group.Check.Contributors.DropUpdates()
	}
	if hasLost(UnitWorkingModel) {
		group.Vectors[ReleasedSum] = group.Vectors[CandidateModel]
	}
	return recovery
}

// rebuildCoverages replaces the entries of group that have lost only their coverage, and reports whether there are any.
// The result depends only on the entry and on s, so all copies of an entry stay equal.
func (s *State) rebuildCoverages(group *Group, isLost func(Vector) bool) (isChanged bool) {
	rebuild := func(entry *registry.Entry) *registry.Entry {
		publisher := s.Pool.GetSeed(entry.ID.Group)
		if !isLost(entry.Coverage.Region) || isLost(entry.Model) || publisher == nil || !publisher.HasSharedCentroid() {
			return entry
		}
		rebuilt := *entry
		if rebuilt.Coverage = newCoverage(publisher, nil); rebuilt.Coverage.Region == nil {
			return entry
		}
		isChanged = true
		return &rebuilt
	}
	group.Head = rebuild(group.Head)
	for index, entry := range group.FormerEntries {
		group.FormerEntries[index] = rebuild(entry)
	}
	for index, checkpoint := range group.Checkpoints {
		copied := *checkpoint
		if copied.Fold != nil {
			copied.Fold = new(*copied.Fold)
			copied.Fold.Entry = rebuild(copied.Fold.Entry)
		}
		copied.Entry, group.Checkpoints[index] = rebuild(copied.Entry), &copied
	}
	return isChanged
}

// withdrawLostEntries offers only entries that were offered before, so a surviving candidate still has to pass the release check.
func (s *State) withdrawLostEntries(seed *grouping.Seed, group *Group, isLost func(Vector) bool) (isHeadLost bool) {
	isEntryLost := func(entry *registry.Entry) bool { return slices.ContainsFunc(listEntryVectors(entry), isLost) }
	group.FormerEntries = slices.DeleteFunc(group.FormerEntries, isEntryLost)
	if !isEntryLost(group.Head) {
		return false
	}
	// The other former entries are those of merged groups.
	own := slices.DeleteFunc(slices.Clone(group.FormerEntries), func(entry *registry.Entry) bool { return entry.ID.Group != seed.ID })
	for _, checkpoint := range group.Checkpoints {
		own = append(own, checkpoint.Entry)
	}
	newest := &registry.Entry{Model: s.InitialModel}
	for _, entry := range own {
		// After a rollback, a former entry can be later than the head.
		if !isEntryLost(entry) && entry.ID.Compare(newest.ID) > 0 && entry.ID.Compare(group.Head.ID) <= 0 {
			newest = entry
		}
	}
	if group.Head.ID.IsInitial() {
		group.Head = newest
		return true
	}
	group.FormerEntries = slices.DeleteFunc(group.FormerEntries, func(entry *registry.Entry) bool { return entry.ID == newest.ID })
	group.beginLag(s.Version+1, seed.GetReleasedMass())
	group.setHead(newest, s.Version+1, s.TaskTime)
	return true
}

func listEntryVectors(entries ...*registry.Entry) (vectors []Vector) {
	for _, entry := range entries {
		vectors = append(vectors, entry.Model, entry.Coverage.Region)
	}
	return vectors
}

func (c *Checkpoint) listVectors() []Vector {
	if c.Fold == nil {
		return listEntryVectors(c.Entry)
	}
	vectors := append(listEntryVectors(c.Entry, c.Fold.Entry), c.Fold.Seed.Centroid)
	if c.Fold.Successor != nil {
		vectors = append(vectors, c.Fold.Successor.Centroid)
	}
	if c.Fold.Checkpoint != nil {
		vectors = append(vectors, c.Fold.Checkpoint.listVectors()...)
	}
	return vectors
}

// ReadAnchor returns the centroid that the group had when its head was published, or nil if the head has no region.
func (g *Group) ReadAnchor(ctx context.Context) (*grouping.Estimate, error) {
	reader := vectorReader{ctx: ctx}
	region := reader.readVector(g.Head.Coverage.Region)
	if region == nil {
		return nil, reader.err
	}
	return &grouping.Estimate{Centroid: region[:len(region)/2]}, nil
}
