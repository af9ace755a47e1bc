package engine

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/optimizer"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// MigrateSeed converts a seed that release 0.1.0, 0.1.1 or 0.2.0 stored as storedState, and its group. In any other seed it only repairs the step size.
// A driver calls it for every seed of a State that it has just decoded, so no other code meets the earlier forms.
func (s *State) MigrateSeed(ctx context.Context, id uint64, storedState []byte, appliedCount uint64) error {
	state, group := s.Pool.GetSeed(id).GetState(), s.Groups[id]
	if state.Optimizer.RepairStepSize(); state.Aggregator != nil {
		return nil
	}
	if group == nil {
		state.Optimizer, state.Aggregator = optimizer.NewState(), aggregator.NewState()
		return nil
	}
	legacy := &aggregator.LegacySeedState{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(storedState, legacy); err != nil {
		return err
	}
	if state.Optimizer == nil {
		state.Optimizer = optimizer.NewState()
		state.Optimizer.ReleasedMass = legacy.AbsorbedMass - legacy.UnreleasedMass
	}
	var unserved []float32
	reader, buffer := &vectorReader{ctx: ctx}, Sums{}
	// Release 0.2.0 kept this mass until the group's first release.
	if legacy.AbsorbedMass > 0 {
		unserved, buffer = group.extractUnservedSum(reader), group.readBuffer(reader, s.newAggregator())
	}
	if reader.err != nil {
		return reader.err
	}
	state.Aggregator = legacy.Migrate(s.Layout.Geometry, buffer, unserved, group.ReleasedVersion, appliedCount)
	if group.writeBuffer(buffer); len(state.Aggregator.Buffer.Slots) > 0 {
		group.Vectors[aggregator.SlotSums] = estimatedSlotSums{state.Aggregator.Buffer, group.Vectors[aggregator.SquareSums]}
	}
	return group.stripCheckpoints()
}

// estimatedSlotSums is a Vector that is computed on demand. During a rolling upgrade a node migrates
// every version that release 0.2.0 publishes, and must not read the buffers only to serve models.
type estimatedSlotSums struct {
	buffer     *aggregator.Buffer
	squareSums Vector
}

func (e estimatedSlotSums) ReadValues(ctx context.Context) ([]float32, error) {
	squareSums, err := e.squareSums.ReadValues(ctx)
	return e.buffer.EstimateSlotSums(squareSums), err
}

// finishMigration replaces an estimatedSlotSums with Values, which a driver can store.
func (g *Group) finishMigration(ctx context.Context) error {
	reader := vectorReader{ctx: ctx}
	if vector, isEstimated := g.Vectors[aggregator.SlotSums].(estimatedSlotSums); isEstimated {
		g.Vectors[aggregator.SlotSums] = Values(reader.readVector(vector))
	}
	return reader.err
}

// extractUnservedSum removes from ReleasedSum, and returns, the updates that release 0.1.x had applied but not served.
func (g *Group) extractUnservedSum(reader *vectorReader) []float32 {
	unserved := reader.readVector(g.Vectors[ReleasedSum])
	if reader.addVector(-1, g.Vectors[ServedModel], unserved); tensor.Measure(unserved).MaxMagnitude == 0 {
		return nil
	}
	g.Vectors[ReleasedSum] = g.Vectors[ServedModel]
	return unserved
}

// stripCheckpoints removes the client keys that earlier releases stored in the seeds of a fold.
func (g *Group) stripCheckpoints() error {
	for _, checkpoint := range g.Checkpoints {
		if checkpoint.Fold == nil {
			continue
		}
		for _, saved := range []*SavedSeed{&checkpoint.Fold.Seed, checkpoint.Fold.Successor} {
			if saved == nil {
				continue
			}
			seed, err := grouping.UnmarshalSeed(saved.ID, saved.State, nil)
			if err != nil {
				return err
			}
			saved.State = saveFoldedSeed(seed).State
		}
	}
	return nil
}
