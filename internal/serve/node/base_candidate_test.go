package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The step that stores the base of an approved head also moves the paused group's candidate.
func TestStoredBaseIsTheHeadAndNotTheCandidate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startPackedCluster(t, 3, 1)
		c.releaseHead(1, time.Hour)
		c.applyOperation(api.Operation{Type: api.EventPause, Group: c.group})
		c.publishUpdate(1)
		c.applyOperation(api.Operation{Type: api.EventApprove, Group: c.group})
		c.heads = append(c.heads, c.checkIn(1, "phone").BaseName)
		c.publishUpdate(1)
		bases := c.listBases(1)
		require.True(t, len(bases) == 2 && bases[1].BodyBytes > 0, "the bases are %v, expected two with a body", bases)
		// The restart empties the caches, so that the body comes from the stored base.
		c.stopNodes()
		c.startNodes()

		node := c.getCoordinator(1)
		group := require.Value(node.Catalog.Load(c.ctx, require.Value(node.Ledger.ReadView(c.ctx)))).Groups[c.group]
		head := require.Value(group.Head.Model.ReadValues(c.ctx))
		candidate := require.Value(group.Vectors[engine.CandidateModel].ReadValues(c.ctx))
		require.True(t, !slices.Equal(head, candidate), "the candidate equals the head")
		stored := decodePackedOffset(require.Value(node.GetNamedModel(c.ctx, c.heads[1], "")).Body, nil)
		headError, candidateError := tensor.SquaredDistance(stored, head), tensor.SquaredDistance(stored, candidate)
		require.True(t, headError < candidateError, "the base has the squared distance %v from the head, and %v from the candidate",
			headError, candidateError)
	})
}
