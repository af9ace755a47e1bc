package engine

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
)

// newAggregator returns the task's rule for aggregation.
func (s *State) newAggregator() aggregator.Aggregator {
	if s.Privacy != nil {
		return aggregator.Private{Mechanism: s.Privacy, Geometry: s.Layout.Geometry}
	}
	config := s.Pool.GetConfig()
	return aggregator.Robust{Geometry: s.Layout.Geometry, ClipMultiple: config.ClipMultiple, RetireAfterSeconds: config.RetireAfterSeconds, MinReleaseClients: config.MinReleaseClients}
}

func (e *Epoch) planBatches() {
	rule := e.previous.newAggregator()
	e.batches, e.batchIndexes = map[uint64]aggregator.Batch{}, map[uint64][]int{}
	for index, step := range e.plan.Steps {
		e.batchIndexes[step.Group] = append(e.batchIndexes[step.Group], index)
	}
	// A group with neither an update nor a buffer commits nothing, so all of those share one batch.
	emptyBatch := rule.PlanBatch(aggregator.NewState(), 1, nil)
	for _, seed := range e.previous.Pool.ListGroups() {
		if e.batches[seed.ID] = emptyBatch; len(e.batchIndexes[seed.ID]) > 0 || seed.GetState().Aggregator.Buffer.GetUpdateCount() > 0 {
			e.planBatch(rule, seed)
		}
	}
}

func (e *Epoch) planBatch(rule aggregator.Aggregator, seed *grouping.Seed) {
	indexes, settings := e.batchIndexes[seed.ID], e.previous.Pool.GetConfig().GetOptimizerSettings()
	updates := make([]aggregator.Update, len(indexes))
	for position, index := range indexes {
		updates[position] = e.describeUpdate(seed, &e.updates[index])
	}
	e.batches[seed.ID] = rule.PlanBatch(seed.GetState().Aggregator, seed.GetState().Optimizer.GetFreshDivisor(settings), updates)
}

func (e *Epoch) describeUpdate(seed *grouping.Seed, update *grouping.Update) aggregator.Update {
	// An update that was trained from another group's model is maximally stale.
	staleness := seed.GetReleasedMass()
	if update.BaseGroup == seed.ID && update.BaseMass > 0 {
		staleness = max(staleness-update.BaseMass, 0)
	}
	isBaseInitial := update.IsBaseInitial && (update.BaseGroup != seed.ID || !update.IsBaseLagging)
	// The step takes the candidate as the base of an update from another group's model, unless that can be the parent's before the split.
	isBaseLagging := update.IsBaseLagging && (update.BaseGroup == seed.ID || update.BaseVersion < e.previous.Groups[seed.ID].CreatedVersion)
	return aggregator.Update{
		Client: update.Client.GetContributorID(), Balance: update.GetWeight(), Norm: float64(update.DeltaNorm), ExampleCount: float64(max(update.ExampleCount, 1)),
		Staleness: staleness, BaseVersion: update.BaseVersion, IsBaseLagging: isBaseLagging, IsMisaligned: e.plan.IsMisaligned(update),
		IsBaseInitial: isBaseInitial,
		// Such a delta corrects errors that the restored model does not have.
		IsExcluded: update.IsBaseDiscarded,
		WasErased:  update.WasErased,
		IsFormat5:  update.IsFormat5,
	}
}

// findUpdate returns the batch of the update at updateIndex, and its index in that batch.
func (e *Epoch) findUpdate(updateIndex int) (aggregator.Batch, int) {
	group := e.updates[updateIndex].Group
	position, _ := slices.BinarySearch(e.batchIndexes[group], updateIndex)
	return e.batches[group], position
}

// AddDelta adds the delta of the update at updateIndex to sums, which belong to that update's Group.
func (e *Epoch) AddDelta(sums Sums, updateIndex int, delta Delta) {
	e.addStatistics(sums, updateIndex, delta)
	batch, position := e.findUpdate(updateIndex)
	batch.AddDelta(sums, position, delta)
}

// CountDeltaSumBytes returns about the most memory that AddDelta allocates in the Sums of one group.
func (e *Epoch) CountDeltaSumBytes() int {
	return 4 * (e.previous.newAggregator().CountSumValues() + e.previous.countSlotValues())
}

// stepModel adds the epoch's sums to the group's buffer, and releases it if that was planned.
func (e *Epoch) stepModel(ctx context.Context, seed *grouping.Seed, group *Group, sums Sums) error {
	if len(e.batchIndexes[seed.ID]) == 0 && !e.isReleasePlanned[seed.ID] {
		return nil
	}
	rule, state, reader := e.previous.newAggregator(), seed.GetState(), &vectorReader{ctx: ctx}
	buffer := group.readBuffer(reader, rule)
	if reader.err != nil {
		return reader.err
	}
	state.Aggregator = e.batches[seed.ID].Commit(buffer, sums)
	// The plan also counted the updates whose payloads an operator has discarded.
	if !e.isReleasePlanned[seed.ID] || !rule.IsReleasable(state.Aggregator) {
		state.Aggregator.Buffer.Bases = group.interpolateBases(state.Optimizer, state.Aggregator.Buffer.Bases)
		group.writeBuffer(buffer)
		if rule.LacksClients(state.Aggregator) {
			state.Aggregator.Buffer.WaitedSeconds += e.measureActiveSeconds(seed.ID)
		}
		if e.isReleasePlanned[seed.ID] && e.batches[seed.ID].NeedsPrediction() {
			return e.followPrediction(ctx, seed, group, e.batches[seed.ID].BuildEvidence(sums))
		}
		return nil
	}
	for name := range buffer {
		delete(group.Vectors, name)
	}
	if err := e.releaseModel(ctx, seed, group, rule.Release(state.Aggregator, buffer)); err != nil {
		return err
	}
	group.updateReleasedSum(reader, func(sum []float32) { reader.addVector(1, Values(buffer[BufferedSum]), sum) })
	return reader.err
}

// describeMissingClients returns a sentence and a space if the live group id has too few clients to release, and otherwise "".
func (s *State) describeMissingClients(id uint64) string {
	state := s.Pool.GetSeed(id).GetState().Aggregator
	if !s.newAggregator().LacksClients(state) {
		return ""
	}
	return fmt.Sprintf("%d updates stay unreleased, because their client count is %d and min_release_clients is %d. ",
		state.Buffer.UpdateCount, state.Buffer.CountContributors(), s.Pool.GetConfig().MinReleaseClients)
}

// foldBuffers gives successor, the result of change, the mix of the buffers that the two groups had before it.
// The folded buffer has candidateWeight.
func (e *Editor) foldBuffers(ctx context.Context, successor *Group, folded *aggregator.State, change grouping.Change, candidateWeight float32) error {
	rule, reader := e.state.newAggregator(), &vectorReader{ctx: ctx}
	buffer, foldedBuffer := e.state.Groups[change.Successor].readBuffer(reader, rule), e.state.Groups[change.Group].readBuffer(reader, rule)
	if reader.err != nil {
		return reader.err
	}
	successor.addUpdateCounts(e.state.Groups[change.Group].Check, e.state.Version, e.state.Pool.GetSeed(change.Successor).GetReleasedMass())
	// The successor's former models hold nothing of the folded group's, so a step from them would undo the mix.
	folded = proto.CloneOf(folded)
	folded.Buffer.ScaleCoefficients(foldedBuffer, float64(candidateWeight)/float64(change.FoldWeight))
	folded.Buffer.Bases = []*aggregator.Base{{Version: e.state.Version, Weight: folded.Buffer.CoefficientSum}}
	if change.Type == api.EventRetire {
		folded.RecentUpdates = nil // They would count toward the successor's typical norm.
		// Their contributions are negligible by design, but can still exceed a thousandth of a stale one of the successor.
		folded.Buffer.RemoveContributors()
		folded.Buffer.ZeroSketches(foldedBuffer, e.state.Layout.Geometry.Length) // An erasure could not find them without their clients.
	}
	remainder := rule.FoldBuffer(e.state.Pool.GetSeed(change.Successor).GetState().Aggregator, buffer, folded, foldedBuffer, float64(change.FoldWeight))
	successor.writeBuffer(buffer)
	e.foldWorkingModels(reader, successor, change, candidateWeight, remainder)
	return reader.err
}

func (g *Group) readBuffer(reader *vectorReader, rule aggregator.Aggregator) Sums {
	buffer := Sums{}
	for _, name := range rule.ListVectorNames() {
		buffer[name] = reader.readVector(g.Vectors[name])
	}
	return buffer
}

func (g *Group) writeBuffer(buffer Sums) {
	for name, values := range buffer {
		if values != nil {
			g.Vectors[name] = Values(values)
		}
	}
}
