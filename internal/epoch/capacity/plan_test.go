package capacity

import (
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestPlanOfManyLargeGroupsIsLinearAndUnderThreeModelsEach(t *testing.T) {
	const groupCount, modelBytes, voterCount = 240, 4 * 6_400_000, 12
	// These are a disk of 24 GB, less the ledger of 20 million clients and its reserve.
	const diskBytes = 24e9 - 0.5e9 - 20e6*2*clientRecordBytes
	_, state := computeReserve(1)
	state.NodeCount, state.Layout.SignatureSize = 0, 4096
	plan := NewPlan(state, 2*modelBytes, voterCount, diskBytes)
	require.NoError(t, plan.CheckGroupCount(groupCount))
	nodeBytes := plan.CountNodeBytes(groupCount)
	t.Logf("a node needs %d MB, and the disk carries %d groups", nodeBytes/1e6, plan.CountMaxGroups())
	require.True(t, nodeBytes <= 3*groupCount*modelBytes, "a node needs %d bytes, expected at most 3 models a group", nodeBytes)
	storedBytes := groupCount * state.GetFootprint().GroupBytes / 6
	require.True(t, nodeBytes > storedBytes*3/2,
		"the plan of %d bytes has no room for an outage beside the %d of the groups", nodeBytes, storedBytes)
	doubledBytes := plan.CountNodeBytes(2 * groupCount)
	require.True(t, doubledBytes <= 2*nodeBytes, "twice the groups raise the plan from %d to %d bytes", nodeBytes, doubledBytes)
}

func TestRestoreKeepsTheSpaceForAnOutage(t *testing.T) {
	_, state := computeReserve(1)
	plan := NewPlan(state, 0, 12, 0)
	plan.OmitsHeadroom = true
	storedBytes := 240 * state.GetFootprint().GroupBytes / 6
	require.True(t, plan.CountNodeBytes(240) > storedBytes*3/2,
		"the plan of %d bytes has no room for an outage beside the %d of the groups", plan.CountNodeBytes(240), storedBytes)
}

func TestTwelveNodesRestoreATaskSlightlyAboveItsPlan(t *testing.T) {
	_, state := computeReserve(1)
	plan := NewPlan(state, 0, 12, 0)
	plan.DiskBytes, plan.OmitsHeadroom = plan.CountNodeBytes(240), true
	require.NoError(xfail.Mark(t), plan.CheckGroupCount(247))
}
