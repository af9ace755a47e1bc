package node

import (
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

// replaceReleasedUpdates returns groups as readAppliedUpdates shows them without audit. A buffered update keeps its exact value.
// A released one gets the candidate's, which the optimizer has scaled, if that has the same sign.
func (c *testCluster) replaceReleasedUpdates(groups []groupContent) []groupContent {
	if require.Value(c.getCoordinator(2).GetSettings(c.ctx)).Audit {
		return groups
	}
	groups = slices.Clone(groups)
	for index := range groups {
		group := &groups[index]
		candidate, buffer := c.readCandidateAndBuffer(group.ID)
		group.WorkingModel = maps.Clone(group.WorkingModel)
		for marker, value := range group.WorkingModel {
			if value*candidate[marker] > 0 {
				group.WorkingModel[marker] = candidate[marker] + buffer[marker]
			}
		}
	}
	return groups
}
