package engine

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Several operations share each epoch, so they meet open trials, pauses and each other's results.
func TestRandomOperationsDuringTrialsKeepTheStateConsistent(t *testing.T) {
	for randomSeed := range uint64(6) {
		t.Run(fmt.Sprint(randomSeed), func(t *testing.T) {
			runRandomHistory(t, randomSeed, func(*checkedTraining) map[uint64]Recovery { return nil })
		})
	}
}

// runRandomHistory calls loseVectors before each epoch.
func runRandomHistory(t *testing.T, randomSeed uint64, loseVectors func(*checkedTraining) map[uint64]Recovery) {
	c := newCheckedTraining(t, []float32{10, 0}, []float32{10, 1}, []float32{-10, 0})
	c.random = rand.New(rand.NewPCG(randomSeed, 0))
	var delayed []testUpdate
	var appliedCount uint64
	for epoch := 0; epoch < 120 && !t.Failed(); epoch++ {
		if epoch%15 == 0 {
			c.evaluatorShare, c.clientRate = drawChoice(c.random, 0, 0.3, 1, 1), drawChoice[float32](c.random, 1e-9, 0.3, 0.3, -0.3, 3)
			c.falsifyReport = falsifications[drawChoice(c.random, slices.Sorted(maps.Keys(falsifications))...)]
		}
		for _, seed := range c.Pool.ListGroups() {
			c.optima[seed.ID] = c.optima[1]
			delayed = append(delayed, c.runRounds(c.random.IntN(9), seed.ID)...)
		}
		c.random.Shuffle(len(delayed), func(left, right int) { delayed[left], delayed[right] = delayed[right], delayed[left] })
		updates := slices.Clone(delayed[len(delayed)/3:])
		for index := range updates {
			if c.Groups[updates[index].Group] == nil {
				updates[index].Group = c.Pool.ListGroups()[0].ID
			}
		}
		delayed, appliedCount = delayed[:len(delayed)/3], appliedCount+uint64(len(updates))
		c.TaskTime += drawChoice[float64](c.random, 2, 300, 300, 4000)
		c.runEpochAfterRecovery(updates, loseVectors(c), c.reports[c.Version]...)
		c.applyRandomOperations(drawChoice(c.random, 0, 0, 0, 0, 1, 4), updates)
		c.expectConsistentState(c.random, appliedCount)
	}
}

func (c *checkedTraining) applyRandomOperations(count int, updates []testUpdate) {
	editor := NewEditor(c.State)
	for range count {
		ids := slices.Sorted(maps.Keys(editor.state.Groups))
		operation := api.Operation{
			Type:  drawChoice(c.random, api.EventSplit, api.EventMerge, api.EventRetire, api.EventRollback, api.EventPause, api.EventResume, api.EventApprove),
			Group: drawChoice(c.random, ids...), Successor: drawChoice(c.random, ids...), IsForced: c.random.IntN(3) == 0,
		}
		if checkpoints := editor.state.Groups[operation.Group].Checkpoints; len(checkpoints) > 0 {
			operation.Version = drawChoice(c.random, checkpoints...).Version
		}
		_, err := editor.ApplyOperation(c.t.Context(), operation, func(pool *grouping.Pool, group uint64) (grouping.Intent, error) {
			return newSplitIntent(pool.GetSeed(group), pool.GetSeed(group).GetCentroid(), tensor.DrawNormal(c.random, 2, 10)), nil
		})
		if !errors.As(err, &RejectionError{}) {
			require.NoError(c.t, err)
		}
		if len(updates) > 0 {
			editor.EraseClient(drawChoice(c.random, updates...).Client)
		}
	}
	c.State = editor.GetState()
}

func (c *testTask) expectConsistentState(random *rand.Rand, appliedCount uint64) {
	var totalCount uint64
	for id, group := range c.Groups {
		require.NoError(c.t, group.CheckRequiredModels())
		counts := c.Pool.GetSeed(id).GetState().Aggregator.CountUpdates()
		totalCount += counts.Buffered + counts.Released + counts.Removed
		for name := range group.Vectors {
			if values := c.readVector(id, name); values == nil || !tensor.IsFinite(values) {
				c.t.Errorf("vector %q of group %d is nil or not finite at version %d", name, id, c.Version)
			}
		}
		if group.Check.Lag == nil && (group.Check.Trial != nil || !slices.Equal(c.readVector(id, ServedModel), c.readVector(id, CandidateModel))) {
			c.t.Errorf("group %d has no lag at version %d, but a trial or an unserved candidate", id, c.Version)
		}
		if (group.Check.Trial != nil) != (group.Vectors[frozenModel] != nil) || !group.Check.Paused && group.Vectors[passedModel] != nil {
			c.t.Errorf("the vectors of group %d contradict its check at version %d: %v", id, c.Version, group.Check)
		}
		client := registry.Client{Signature: tensor.DrawNormal(random, 2, drawChoice(random, 0, 10, 1e37)), Decides: random.IntN(2) == 0}
		if c.selectModel(id, client).Offer.Model == nil {
			c.t.Errorf("group %d offers no model at version %d", id, c.Version)
		}
		for _, isLagging := range []bool{false, true} {
			history := group.getHistory(c.Pool.GetSeed(id).GetState().Optimizer, isLagging)
			for _, snapshot := range history.snapshots {
				if name := history.formatSnapshotName(snapshot.FirstVersion); group.Vectors[name] == nil {
					c.t.Errorf("group %d lacks the vector %q at version %d", id, name, c.Version)
				}
			}
		}
	}
	if totalCount != appliedCount {
		c.t.Errorf("the groups count %d updates at version %d, expected %d", totalCount, c.Version, appliedCount)
	}
}
