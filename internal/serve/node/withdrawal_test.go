package node

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func (c *testCluster) checkInWithIncumbent(incumbent string) api.Offer {
	return require.Value(c.getCoordinator(2).CheckIn(c.ctx, api.CheckInRequest{
		ClientID: "device", TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(0, -1), Decides: true, Incumbent: incumbent,
	})).Offer
}

func TestWithdrawalSurvivesRestartAndMerge(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.releaseSixUpdates(0)
		kept := c.checkInWithIncumbent("").Entry
		merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: group%2 + 1, Successor: group})
		c.releaseSixUpdates(6)
		withdrawn := c.checkInWithIncumbent(kept).Entry
		require.True(c, withdrawn != kept && !c.checkInWithIncumbent(withdrawn).IsIncumbentWithdrawn,
			"entry %q is not new, or is withdrawn", withdrawn)
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: group, Version: merge.Version})
		offer := c.checkInWithIncumbent(withdrawn)
		require.True(c, offer.Entry == kept, "the offer is %+v after the rollback, expected entry %q", offer, kept)

		c.applyOperation(api.Operation{Type: api.EventRetire, Group: group})
		c.stopNodes()
		c.startNodes()
		for incumbent, isExpected := range map[string]bool{
			withdrawn: true, kept: false, api.InitialEntry: false, "of another task": false,
		} {
			actual := c.checkInWithIncumbent(incumbent).IsIncumbentWithdrawn
			require.True(c, actual == isExpected, "IsIncumbentWithdrawn is %t for %q, expected %t", actual, incumbent, isExpected)
		}
	})
}

func TestCheckInWithoutSignatureGetsTheHeadOfTheLastGroup(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.contributeWithLocale("en", 0, 8)
		group := c.contributeWithLocale("de", 1, 1)
		c.flushEpoch(1)
		defaultGroup := c.checkInWithLocale("new", "", nil).Group
		actual := c.checkInWithLocale("de0", "", nil).Group
		require.True(c, actual == group && group != defaultGroup,
			"the client gets group %d, expected %d and not the default %d", actual, group, defaultGroup)
		successor := slices.DeleteFunc([]uint64{1, 2, 3}, func(id uint64) bool { return id == group || id == defaultGroup })[0]
		c.applyOperation(api.Operation{Type: api.EventRetire, Group: group, Successor: successor})
		actual = c.checkInWithLocale("de0", "", nil).Group
		require.True(c, actual == successor, "the client gets group %d after the retirement, expected %d", actual, successor)
	})
}

func TestRollbackToTheHeadWithdrawsAModelThatWasTrainedFromTheCandidate(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		group := c.releaseSixUpdates(0)
		c.applyOperation(api.Operation{Type: api.EventPause})
		merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: group%2 + 1, Successor: group})
		c.releaseSixUpdates(6)
		offer := c.checkInWithIncumbent("")
		require.True(c, offer.HeadEntry != "" && !c.checkInWithIncumbent(offer.HeadEntry).IsIncumbentWithdrawn,
			"the offer is %+v, expected a valid HeadEntry", offer)
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: group, Version: merge.Version})
		require.True(c, c.checkInWithIncumbent(offer.HeadEntry).IsIncumbentWithdrawn,
			"the fine-tuned model %q is not withdrawn", offer.HeadEntry)
		actual := c.checkInWithIncumbent(offer.Entry)
		require.True(c, actual.Entry == offer.Entry && !actual.IsIncumbentWithdrawn,
			"the offer is %+v, expected the unchanged head %q", actual, offer.Entry)
	})
}
