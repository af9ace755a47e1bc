package engine

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestMergeOfDistantGroupKeepsPinnedModelOfSuccessorClients(t *testing.T) {
	c := newRoutedTraining(t, []float32{10, 0}, []float32{10, 1}, []float32{0, -10})
	leader := c.addCommunity(1, 12, nil, 10, 0)
	follower := c.addCommunity(2, 3, leader.optimum, 10, 1)
	c.addCommunity(3, 6, nil, 0, -10)
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 2})
	c.runRoutedEpochs(40)
	c.releaseBadModel(leader)
	require.True(t, c.Pool.Compete(follower.signature).Group == 2 && c.checkIn(follower).PinnedVersion != 0, "the follower gets no pinned model from group 2")
	c.requireTrainedModel(t, follower)

	c.mergeGroups(3, 2)
	c.requireTrainedModel(xfail.Mark(t), follower)
}
