package node

import (
	"cmp"
	"maps"
	"slices"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A conversion deletes the working models. Each update of a fixture has a parameter of its own, so the candidate and
// the buffer of its group show it too.

// readCandidateAndBuffer returns the two places of the applied updates of group. buffer is their part of the working model.
func (c *testCluster) readCandidateAndBuffer(group uint64) (candidate, buffer []float32) {
	c.Helper()
	node := c.getCoordinator(2)
	require.Value(node.ListGroups(c.ctx)) // This is a linearizable read.
	view := node.Ledger.GetView()
	vectors := maps.Clone(require.Value(node.Catalog.Load(c.ctx, view)).Groups[view.ResolveGroup(group).Id].Vectors)
	candidate = require.Value(vectors[engine.CandidateModel].ReadValues(c.ctx))
	vectors[engine.ReleasedSum] = make(engine.Values, len(candidate))
	return candidate, require.Value((&engine.Group{Vectors: vectors}).ReadWorkingModel(c.ctx))
}

// readAppliedUpdates returns the working model of group, or without audit the sum of its candidate and its buffer.
func (c *testCluster) readAppliedUpdates(group uint64) []float32 {
	c.Helper()
	if require.Value(c.getCoordinator(2).GetSettings(c.ctx)).Audit {
		return c.readWorkingModel(group)
	}
	candidate, buffer := c.readCandidateAndBuffer(group)
	for index, value := range buffer {
		candidate[index] += value
	}
	return candidate
}

// replaceReleasedUpdates returns groups as readAppliedUpdates shows them without audit. A buffered update keeps its value.
// A released one has the value that defaultGroups serve for an update of its weight, since all tasks of a fixture take the same step.
func (c *testCluster) replaceReleasedUpdates(groups, defaultGroups []groupContent) []groupContent {
	if require.Value(c.getCoordinator(2).GetSettings(c.ctx)).Audit {
		return groups
	}
	servedValues := map[float32]float32{}
	for _, group := range defaultGroups {
		for marker, value := range group.ServedModel {
			servedValues[group.WorkingModel[marker]] = value
		}
	}
	groups = slices.Clone(groups)
	for index := range groups {
		group := &groups[index]
		group.WorkingModel = maps.Clone(group.WorkingModel)
		for marker, value := range group.WorkingModel {
			group.WorkingModel[marker] = cmp.Or(servedValues[value], value)
		}
	}
	return groups
}
