package engine

import (
	"cmp"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// newTwoFollowerTraining returns the paused groups 2 and 3, whose clients get the model of group 1.
// Group 2 pins an early version. Group 3 pins a later one, unless reporterCount is 0.
func newTwoFollowerTraining(t *testing.T, reporterCount int) (c *routedTraining, leader, early, late *community) {
	c = newRoutedTraining(t, []float32{10, 0}, []float32{10, 1}, []float32{10, 2})
	leader = c.addCommunity(1, 12, nil, 10, 0)
	early, late = c.addCommunity(2, 3, leader.optimum, 10, 1), c.addCommunity(3, reporterCount, leader.optimum, 10, 2)
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 2})
	c.applyOperation(api.Operation{Type: api.EventPause, Group: 3})
	c.uploadWithoutReports(late, 1)
	c.runRoutedEpochs(6)
	early.clientCount = 0
	c.runRoutedEpochs(30)
	late.clientCount = 0
	require.True(t, c.checkIn(early).PinnedVersion != 0, "group 2 pins no earlier version")
	return c, leader, early, late
}

func requireNoOlderModel(t require.TestingT, former, actual Deployment) {
	t.Helper()
	formerVersion, actualVersion := cmp.Or(former.PinnedVersion, former.Base.Version), cmp.Or(actual.PinnedVersion, actual.Base.Version)
	isUnchanged := slices.Equal(former.GetModel().(Values), actual.GetModel().(Values))
	require.True(t, actual.Base.Group == former.Base.Group && (isUnchanged || actualVersion > formerVersion),
		"a client gets version %d of group %d after version %d of group %d", actualVersion, actual.Base.Group, formerVersion, former.Base.Group)
}

func TestFoldServesNoOlderSubstitute(t *testing.T) {
	for _, foldType := range []api.EventType{api.EventMerge, api.EventRetire} {
		c, _, _, late := newTwoFollowerTraining(t, 3)
		former := c.checkIn(late)
		c.applyOperation(api.Operation{Type: foldType, Group: 3, Successor: 2})
		late.group, late.clientCount = 2, 3
		for range 4 {
			requireNoOlderModel(t, former, c.checkIn(late))
			c.runRoutedEpochs(1)
		}
	}
}

func TestFoldOfGroupWithoutPinKeepsPinOfSuccessor(t *testing.T) {
	for _, foldType := range []api.EventType{api.EventMerge, api.EventRetire} {
		c, leader, early, late := newTwoFollowerTraining(t, 0)
		c.releaseBadModel(leader, late)
		require.True(t, c.Groups[3].Check.FindPin(1) == nil, "group 3 pins the model of group 1, expected no pin")
		c.applyOperation(api.Operation{Type: foldType, Group: 3, Successor: 2})
		for range 2 {
			c.requireTrainedModel(t, early)
			c.runEpoch(nil)
		}
	}
}

func TestFoldOfTwoPinningGroupsServesNoBadSubstitute(t *testing.T) {
	for group, successor := range map[uint64]uint64{2: 3, 3: 2} {
		c, leader, _, late := newTwoFollowerTraining(t, 3)
		c.releaseBadModel(leader)
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: group, Successor: successor})
		late.group = successor
		c.requireTrainedModel(t, late)
	}
}

func TestFoldKeepsPinWhoseClientsRejectLaterVersions(t *testing.T) {
	c, second, minority, _ := newMinorityTraining(t)
	c.releaseBadModel(second)
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 1, Successor: 2})
	c.expectModelOf(minority, 3)
}

func TestClientThatChangesGroupGetsNoOlderSubstitute(t *testing.T) {
	t.Run("competition", func(t *testing.T) {
		c, leader, early, _ := newTwoFollowerTraining(t, 0)
		requireNoOlderModel(xfail.Mark(t), c.checkIn(leader), c.checkIn(early))
	})
	for _, foldType := range []api.EventType{api.EventMerge, api.EventRetire} {
		t.Run(string(foldType), func(t *testing.T) {
			c, _, _, late := newTwoFollowerTraining(t, 0)
			former := c.checkIn(late)
			c.applyOperation(api.Operation{Type: foldType, Group: 3, Successor: 2})
			late.group = 2
			requireNoOlderModel(xfail.Mark(t), former, c.checkIn(late))
		})
	}
}
