package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// In a private task, this file replaces planReleases and stepModel, and with them the optimizer, the prior and the prediction.
//
// The last epoch of a window closes the sum of every group. The following epochs release those sums, as many as their
// budget allows, and a parent before its children. A protected update may reach a model, a route or the time of a release
// only through aggregator.Private.Release. So no condition here reads a count of updates, except to skip adding none.

// These name the vectors of privacy.Step and privacy.UpdateRowEnergies. They are stored, so they must never change.
const velocityVector, formerParentModel, rowEnergies = "velocity", "former_parent", "row_energies"

// servedVelocity names the velocity of a paused group's served model. velocityVector is that of its candidate.
const servedVelocity = "served_velocity"

// LoadRowScales completes the plan of a private task, with one small vector of each group that has updates. Call it once, before the Epoch is shared.
// The plan is valid despite an error: the scales keep each delta's norm, so the privacy guarantee holds without them, even if nodes differ in that.
func (e *Epoch) LoadRowScales(ctx context.Context) (failures error) {
	for id := range e.batchIndexes {
		if vector := e.previous.Groups[id].Vectors[rowEnergies]; vector != nil {
			energies, err := vector.ReadValues(ctx)
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("read the row energies of group %d: %w", id, err))
				continue
			}
			geometry := e.previous.Layout.Geometry
			e.planBatch(aggregator.Private{Mechanism: e.previous.Privacy, Geometry: geometry, RowScales: privacy.ComputeRowScales(geometry, energies)}, e.previous.Pool.GetSeed(id))
		}
	}
	return failures
}

// closesWindow reports whether the epoch is the last of its window. Its updates belong to the window of the previous version.
func (e *Epoch) closesWindow() bool {
	return e.previous.GetWindow(e.taskTime) > e.previous.GetWindow(e.previous.TaskTime)
}

// GetWindow returns the window of a private task at taskTime.
func (s *State) GetWindow(taskTime float64) uint64 {
	return s.Privacy.GetWindow(uint64(math.Round(1000 * taskTime)))
}

func (s *State) getClosedWindow(id uint64) *aggregator.ClosedWindow {
	if s.Groups[id] == nil {
		return nil
	}
	return s.Pool.GetSeed(id).GetState().Aggregator.ClosedWindow
}

// planPrivateReleases selects the largest groups that await a release, or all of them if the epoch closes another window.
func (e *Epoch) planPrivateReleases() {
	s, groups := e.previous, e.previous.Pool.ListGroups()
	slices.SortStableFunc(groups, func(left, right *grouping.Seed) int {
		return cmp.Compare(right.GetState().Aggregator.MeanMass, left.GetState().Aggregator.MeanMass)
	})
	maxCount := s.countMaxIdleReleases()
	e.isReleasePlanned = map[uint64]bool{}
	for _, seed := range groups {
		closed := s.getClosedWindow(seed.ID)
		if closed != nil && (e.closesWindow() || len(e.isReleasePlanned) < maxCount && s.getClosedWindow(closed.Parent) == nil) {
			e.isReleasePlanned[seed.ID] = true
		}
	}
}

// stepPrivateModel adds the epoch's sums to the open window, releases the closed one if that was planned, and closes the open one at its end.
func (e *Epoch) stepPrivateModel(ctx context.Context, seed *grouping.Seed, group *Group, sums Sums) error {
	reader := &vectorReader{ctx: ctx}
	if len(e.batchIndexes[seed.ID]) > 0 {
		buffer := Sums{aggregator.OpenSum: reader.readVector(group.Vectors[aggregator.OpenSum])}
		seed.GetState().Aggregator = e.batches[seed.ID].Commit(buffer, sums)
		group.writeBuffer(buffer)
	}
	if e.isReleasePlanned[seed.ID] {
		e.releaseWindow(reader, seed, group)
	}
	if e.closesWindow() {
		e.closeWindow(seed, group)
	}
	return reader.err
}

func (e *Epoch) closeWindow(seed *grouping.Seed, group *Group) {
	parent := e.previous.findRelative(seed.ID, privacy.CanBeParent)
	if seed.GetState().Aggregator.CloseWindow(parent); parent != 0 {
		group.Vectors[formerParentModel] = e.previous.Groups[parent].Head.Model
	}
	if sum := group.Vectors[aggregator.OpenSum]; sum != nil {
		group.Vectors[aggregator.ClosedSum] = sum
		delete(group.Vectors, aggregator.OpenSum)
	}
}

// findRelative returns the nearest other group whose mass is eligible for that of the group id, if it is nearer than the origin, and otherwise 0.
func (s *State) findRelative(id uint64, isEligible func(relativeMass, mass float64) bool) uint64 {
	centroid, mass := s.Pool.GetSeed(id).GetCentroid(), s.Pool.GetSeed(id).GetState().Aggregator.MeanMass
	relative := s.Pool.FindNearestGroup(centroid, func(seed *grouping.Seed) bool {
		return seed.ID != id && isEligible(seed.GetState().Aggregator.MeanMass, mass)
	})
	if relative == nil || tensor.SquaredDistance(centroid, relative.GetCentroid()) >= tensor.Dot(centroid, centroid) {
		return 0
	}
	return relative.ID
}

// releaseWindow makes the next candidate from the noisy sum of the closed window. It steps from the served model, which
// all clients train from, so the candidate of a paused group does not accumulate steps that no client could correct.
func (e *Epoch) releaseWindow(reader *vectorReader, seed *grouping.Seed, group *Group) {
	state := seed.GetState().Aggregator
	// A candidate that was not served is replaced, together with the momentum that it added.
	velocity, isReplacement := group.Vectors[velocityVector], group.Check.Lag != nil
	if isReplacement {
		velocity = group.Vectors[servedVelocity]
	}
	step := privacy.Step{
		Model:    reader.readVector(group.Head.Model),
		Velocity: reader.readVector(velocity, make(Values, e.previous.Layout.ParameterCount)),
		Backoff:  state.Backoff, NoiseEnergy: state.NoiseEnergy,
	}
	if parent := e.previous.Groups[state.ClosedWindow.Parent]; parent != nil && group.Vectors[formerParentModel] != nil {
		step.ParentModel, step.FormerParentModel = reader.readVector(parent.Head.Model), reader.readVector(group.Vectors[formerParentModel])
	} else if peer := e.previous.Groups[e.previous.findRelative(seed.ID, privacy.CanBePeer)]; peer != nil {
		step.PeerModel = reader.readVector(peer.Head.Model)
	}
	closedSum := reader.readVector(group.Vectors[aggregator.ClosedSum])
	energies := reader.readVector(group.Vectors[rowEnergies], make(Values, e.previous.Layout.Geometry.CountRows()))
	if reader.err != nil {
		return
	}
	aggregate := e.previous.newAggregator().Release(state, Sums{aggregator.ClosedSum: closedSum})
	step.DeltaSum, step.Mass, step.StaleMass, step.MeanMass = aggregate.DeltaSum, aggregate.Mass, aggregate.StaleMass, state.MeanMass
	// An unchanged model is no new candidate, so it evicts no checkpoint.
	if step.UpdateModel() {
		group.Vectors[CandidateModel], group.Vectors[velocityVector] = e.newModel(step.Model), Values(step.Velocity)
		group.Check.CandidateVersion = e.version
		if delete(group.Vectors, servedVelocity); group.Check.Paused && velocity != nil {
			group.Vectors[servedVelocity] = velocity
		}
	}
	privacy.UpdateRowEnergies(e.previous.Layout.Geometry, energies, step.DeltaSum, e.previous.Privacy.Options.ClipNorm)
	if group.Vectors[rowEnergies] = Values(energies); !isReplacement {
		state.Backoff, state.NoiseEnergy = step.Backoff, step.NoiseEnergy
	}
	group.updateReleasedSum(reader, func(sum []float32) { aggregator.AddWindowSum(closedSum, sum) })
	delete(group.Vectors, aggregator.ClosedSum)
	delete(group.Vectors, formerParentModel)
	state.ReleaseVersion = e.version
}
