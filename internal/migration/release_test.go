package migration

import (
	"math"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/migration/format4pb"
	"github.com/acfl/acfl/internal/testutil/require"
)

// newEngineState returns a task with a new group 1, and a group 2 with the state and the buffer of converted.
func (b testBlobs) newEngineState(t *testing.T, converted *ledgerpb.Seed) *engine.State {
	config, layout := grouping.DefaultConfig(), engine.GetLayout(require.Value(b.readDefinition(t.Context(), nil)))
	config.InitialSeeds, config.SpareSeeds = 2, 0
	state := engine.NewState(config, layout, make(engine.Values, testParameterCount), 1)
	fresh := state.Pool.GetSeed(1)
	fresh.GetState().Support, fresh.GetState().CentroidMass = 100, 100
	migrated := require.Value(grouping.UnmarshalSeed(2, converted.State, b[string(converted.Centroid)]))
	migrated.GetState().Support = 100
	state.Pool = grouping.NewPool(config, []*grouping.Seed{fresh, migrated})
	for _, vector := range converted.Vectors {
		state.Groups[2].Vectors[vector.Name] = engine.Values(b[string(vector.Digest)][vector.Offset:][:vector.Length])
	}
	return state
}

// applyMarkedUpdate publishes an epoch in which a new client of group 1, the only group, changes the parameter at index.
func applyMarkedUpdate(t *testing.T, state *engine.State, index int, value float32) *engine.State {
	delta, sums := make(engine.Values, testParameterCount), engine.Sums{}
	delta[index] = value
	update := state.EvaluateUpdate(engine.Upload{Base: state.GetBase(1), DeltaNorm: 1, ExampleCount: 1}, grouping.Outcome{Group: 1})
	update.Client, update.Balance, update.DeltaNorm = grouping.ClientKey{byte(index)}, grouping.BalanceOne, value
	epoch := state.PlanEpoch([]grouping.Update{update}, nil, 0)
	require.NoError(t, epoch.LoadRowScales(t.Context()))
	epoch.AddDelta(sums, 0, delta)
	seed, group, err := epoch.StepSeed(t.Context(), 1, sums)
	require.NoError(t, err)
	return epoch.BuildState([]*grouping.Seed{seed}, map[uint64]*engine.Group{1: group})
}

func TestMigratedBufferSurvivesAMergeAndDoesNotDominateItsRelease(t *testing.T) {
	// legacyValue is the contribution of the one client in the buffer, at the last parameter. It is that of 3 fresh updates.
	const legacyValue, lastIndex = 0.6, testParameterCount - 1
	for _, release := range []string{"0.1.0", "0.1.1", "0.2.0"} {
		blobs, legacy := testBlobs{}, &format4pb.LegacySeedState{AbsorbedMass: 7, Contributors: []uint64{testClient}}
		switch release {
		case "0.1.1":
			legacy.UnreleasedMass = 1
		case "0.2.0":
			slots := []*format4pb.Slot{{Client: testClient, Norm: legacyValue}}
			legacy = &format4pb.LegacySeedState{Optimizer: &format4pb.AggregatorState{
				Buffer:        &format4pb.Buffer{Mass: 1, CoefficientSum: legacyValue, MaxNorm: 1, UpdateCount: 1, Slots: slots},
				RecentUpdates: []*format4pb.RecentUpdate{{Client: testClient, Norm: 1, ExampleCount: 1}},
			}}
		}
		record, zeros := blobs.newGroup(format4pb.Encode(legacy)), blobs.addVector(testParameterCount)
		sum := blobs.addVector(testParameterCount, append(make([]float32, lastIndex), legacyValue)...)
		record.ServedModel, record.WorkingModel, record.ReleasedVersion, record.AppliedUpdateCount = zeros, sum, 0, 7
		if release == "0.2.0" {
			record.WorkingModel = zeros
			setVector(record, oldDeltaSum, sum)
			setVector(record, oldSquareSums, blobs.addVector(4, 0, 0, 0, legacyValue))
		}
		converted, seedState := blobs.convertSeed(t, record)
		require.True(t, seedState.Aggregator.Buffer.HasEstimatedSlots, "%s: the release could amplify the rows of one client", release)
		editor := engine.NewEditor(blobs.newEngineState(t, converted))
		require.Value(editor.ApplyOperation(t.Context(), api.Operation{Type: api.EventMerge, Group: 2, Successor: 1}, nil))
		state, model := editor.GetState(), make([]float32, testParameterCount)
		for index := 0; index < lastIndex && model[0] == 0; index++ {
			state = applyMarkedUpdate(t, state, index, 0.4)
			model = require.Value(state.Groups[1].Head.Model.ReadValues(t.Context()))
		}
		// The merge halves the legacy contribution, and a fresh update has the coefficient 0.2.
		const expectedRatio = legacyValue / 2 / (0.2 * 0.4)
		share, ratio := model[lastIndex]*model[lastIndex]/tensor.Dot(model, model), float64(model[lastIndex]/model[0])
		require.True(t, share <= 0.4 && math.Abs(math.Log2(ratio/expectedRatio)) < 1.5,
			"%s: the last value has %v of the squared norm and is %v times the first, expected at most 0.4 and about %v",
			release, share, ratio, expectedRatio)
	}
}
