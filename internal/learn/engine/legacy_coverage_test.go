package engine

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/aggregator"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// newLegacySingleClientGroup returns a task whose group 1 has released the updates of client alone, as release 0.3.0 stored it.
func newLegacySingleClientGroup(t *testing.T) (c *routedTraining, client grouping.ClientKey) {
	c, client = newTrainedGroups(t, []float32{10, 0}, []float32{0, 10}), grouping.ComputeClientKey("single")
	state := c.Pool.GetSeed(1).GetState()
	state.CentroidClient, state.SquaredRadius = nil, &grouping.RunningMedian{Value: 1, Count: 20}
	state.Aggregator.RecentUpdates = []*aggregator.RecentUpdate{{Client: client.GetContributorID()}}
	c.Groups[1].Checkpoints = nil
	c.Groups[1].Vectors[servedCoverage] = Values{10, 1, 0.1, 0}
	return c, client
}

// hasLegacyCoverageAfterErasure reports whether a group or checkpoint keeps the coverage from newLegacySingleClientGroup.
func (c *routedTraining) hasLegacyCoverageAfterErasure(t *testing.T, client grouping.ClientKey) bool {
	editor := NewEditor(c.State)
	editor.EraseClient(client)
	var vectors []Vector
	for _, group := range editor.GetState().Groups {
		vectors = append(vectors, group.Vectors[servedCoverage])
		for _, checkpoint := range group.Checkpoints {
			vectors = append(vectors, checkpoint.Coverage.Vector)
		}
	}
	return slices.ContainsFunc(vectors, func(vector Vector) bool {
		return vector != nil && slices.Equal(coverage(require.Value(vector.ReadValues(t.Context()))).getCentroid(), []float32{10, 1})
	})
}

func TestErasureRemovesLegacyCoverageOfReleasedGroup(t *testing.T) {
	c, client := newLegacySingleClientGroup(t)
	require.True(xfail.Mark(t), !c.hasLegacyCoverageAfterErasure(t, client), "a coverage has the signature of the erased client")
}
