package engine

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/optimizer"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// MigrateSeed converts a seed that release 0.1.0, 0.1.1 or 0.2.0 stored as storedState, and its group. It leaves any other seed unchanged.
// A driver calls it for every seed of a State that it has just decoded, so no other code meets the earlier forms.
func (s *State) MigrateSeed(ctx context.Context, id uint64, storedState []byte, appliedCount uint64) error {
	state, group := s.Pool.GetSeed(id).GetState(), s.Groups[id]
	if state.Aggregator != nil {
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
	buffer, err := group.readBuffer(ctx, s.newAggregator())
	if err != nil {
		return err
	}
	var unserved []float32
	// Release 0.2.0 kept this mass until the group's first release.
	if legacy.AbsorbedMass > 0 {
		if unserved, err = group.extractUnservedSum(ctx); err != nil {
			return err
		}
	}
	state.Aggregator = legacy.Migrate(s.Layout.Geometry, buffer, unserved, group.ReleasedVersion, appliedCount)
	group.writeBuffer(buffer)
	return group.stripCheckpoints(ctx)
}

// extractUnservedSum removes from ReleasedSum, and returns, the updates that release 0.1.x had applied but not served.
func (g *Group) extractUnservedSum(ctx context.Context) ([]float32, error) {
	reader := vectorReader{ctx: ctx}
	unserved := reader.readVector(g.Vectors[ReleasedSum])
	if reader.addVector(-1, g.Vectors[ServedModel], unserved); reader.err != nil || tensor.Measure(unserved).MaxMagnitude == 0 {
		return nil, reader.err
	}
	g.Vectors[ReleasedSum] = g.Vectors[ServedModel]
	return unserved, nil
}

// stripCheckpoints removes the client keys that earlier releases stored in the seeds of a fold.
func (g *Group) stripCheckpoints(ctx context.Context) error {
	for _, checkpoint := range g.Checkpoints {
		if checkpoint.Fold == nil {
			continue
		}
		for _, saved := range []*SavedSeed{&checkpoint.Fold.Seed, checkpoint.Fold.Successor} {
			if saved == nil {
				continue
			}
			seed, err := saved.LoadSeed(ctx)
			if err != nil {
				return err
			}
			saved.State = saveFoldedSeed(seed).State
		}
	}
	return nil
}
