package engine

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// ServedModel is the name by which readVector returns the model of the head.
const ServedModel = "served"

// testTask drives the engine as a node does.
type testTask struct {
	*State
	t testing.TB
}

// newTestTask returns groups of equal support, with IDs from 1, at centroids.
func newTestTask(t *testing.T, initialModel Values, centroids ...[]float32) *testTask {
	config := grouping.DefaultConfig()
	config.InitialSeeds, config.SpareSeeds = len(centroids), 0
	layout := Layout{ParameterCount: len(initialModel), SignatureSize: len(centroids[0]), Geometry: &tensor.Geometry{Length: len(initialModel)}}
	layout.Geometry.AddTensor(0, []int{len(initialModel)}, initialModel)
	state := NewState(config, layout, initialModel, 1)
	state.StartAudit()
	for index, seed := range state.Pool.ListSeeds() {
		seed.Centroid = centroids[index]
		seed.GetState().Support, seed.GetState().CentroidMass = 100, 100
	}
	state.Pool = grouping.NewPool(config, state.Pool.ListSeeds())
	return &testTask{state, t}
}

// setModel replaces the head's model and the candidate, and restarts any working model from it.
func (g *Group) setModel(model Vector) {
	g.Head = &registry.Entry{ID: g.Head.ID, Model: model}
	g.Vectors = map[string]Vector{CandidateModel: model, ReleasedSum: model}
}

type testUpdate struct {
	grouping.Update
	// delta is nil if an operator has discarded the payload.
	delta Delta
}

// newUpdates returns count equal updates of distinct clients for group.
func (c *testTask) newUpdates(count int, group uint64, base Base, delta Delta) []testUpdate {
	updates := make([]testUpdate, count)
	for index := range updates {
		update := c.EvaluateUpdate(Upload{Base: base, DeltaNorm: 1, ExampleCount: 1}, grouping.Outcome{Group: group})
		update.Client, update.Balance = grouping.ClientKey{byte(index), byte(index >> 8), byte(c.Version)}, grouping.BalanceOne
		updates[index] = testUpdate{update, delta}
	}
	return updates
}

func (c *testTask) planEpoch(updates []testUpdate, reports ...check.Report) *Epoch {
	var records []grouping.Update
	for _, update := range updates {
		records = append(records, update.Update)
	}
	epoch := c.PlanEpoch(records, reports, c.TaskTime)
	require.NoError(c.t, epoch.LoadRowScales(c.t.Context()))
	return epoch
}

func (c *testTask) runEpoch(updates []testUpdate, reports ...check.Report) {
	c.runEpochAfterRecovery(updates, nil, reports...)
}

// runEpochAfterRecovery only buffers the updates of the groups in recoveries, as the epoch of a discard does.
func (c *testTask) runEpochAfterRecovery(updates []testUpdate, recoveries map[uint64]Recovery, reports ...check.Report) {
	epoch, groups := c.planEpoch(updates, reports...), map[uint64]*Group{}
	var seeds []*grouping.Seed
	for id := range c.Groups {
		sums := Sums{}
		for index, update := range updates {
			if update.Group == id && update.delta != nil {
				epoch.AddDelta(sums, index, update.delta)
			}
		}
		stepSeed := epoch.StepSeed
		if _, isRecovered := recoveries[id]; isRecovered {
			stepSeed = func(ctx context.Context, id uint64, sums Sums) (*grouping.Seed, *Group, error) {
				return epoch.BufferSeed(ctx, id, sums, false)
			}
		}
		seed, group, err := stepSeed(c.t.Context(), id, sums)
		require.NoError(c.t, err)
		seeds, groups[id] = append(seeds, seed), group
	}
	c.State = epoch.BuildState(seeds, groups)
	require.NoError(c.t, c.CheckLengths(c.t.Context(), func(vector Vector) (int, error) {
		values, err := vector.ReadValues(c.t.Context())
		return len(values), err
	}))
}

// applyOperation publishes an empty epoch with operation. A split moves the parent and the child to centroids.
func (c *testTask) applyOperation(operation api.Operation, centroids ...[]float32) []Event {
	c.runEpoch(nil)
	editor := NewEditor(c.State)
	events, err := editor.ApplyOperation(c.t.Context(), operation, func(pool *grouping.Pool, group uint64) (grouping.Intent, error) {
		return newSplitIntent(pool.GetSeed(group), centroids[0], centroids[1]), nil
	})
	require.NoError(c.t, err)
	c.State = editor.GetState()
	return events
}

func newSplitIntent(parent *grouping.Seed, parentCentroid, childCentroid []float32) grouping.Intent {
	return grouping.Intent{
		Type: api.EventSplit, Group: parent.ID, Revision: parent.GetState().Revision, ChildShare: 0.5,
		Estimate:      &grouping.Estimate{Centroid: parentCentroid, Mass: 100},
		ChildEstimate: &grouping.Estimate{Centroid: childCentroid, Mass: 100},
		Fits:          []*grouping.Fit{{Boundary: &grouping.Boundary{Neighbor: parent.ID}, Discriminant: make([]float32, len(childCentroid))}},
	}
}

// readVector returns nil for an absent vector.
func (c *testTask) readVector(group uint64, name string) []float32 {
	if name == ServedModel {
		return require.Value(c.Groups[group].Head.Model.ReadValues(c.t.Context()))
	}
	if vector := c.Groups[group].Vectors[name]; vector != nil {
		return require.Value(vector.ReadValues(c.t.Context()))
	}
	return nil
}

func (c *testTask) expectVector(group uint64, name string, expected ...float32) {
	c.t.Helper()
	isClose := func(left, right float32) bool { return math.Abs(float64(left-right)) < 1e-5 }
	if actual := c.readVector(group, name); !slices.EqualFunc(actual, expected, isClose) {
		c.t.Errorf("vector %q of group %d is %v at version %d, expected %v", name, group, actual, c.Version, expected)
	}
}
