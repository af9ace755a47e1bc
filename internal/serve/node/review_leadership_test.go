package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// countGroupsAfterLeaderships returns the groups that remain of 8 seeds for one community, after 6 epochs of 16 updates.
func countGroupsAfterLeaderships(t *testing.T, epochsPerLeader, clientCount int) (groupCount int) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.createTask("w")
		for epoch := range 6 {
			for index := range 16 {
				updateIndex := 16*epoch + index
				clientID := fmt.Sprint("client", updateIndex%clientCount)
				reply := require.Value(c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
					ClientID: clientID, TaskID: c.task.TaskID, Encoding: api.EncodingF32, Body: encodeBody(0, -1),
				}))
				c.sendUpload(1, api.UploadRequest{
					ClientID: clientID, Sequence: uint64(1 + updateIndex/clientCount),
					Ticket: reply.Ticket, ExampleCount: 1, Body: encodeBody(0, 0),
				})
			}
			c.flushEpoch(1)
			if (epoch+1)%epochsPerLeader == 0 {
				leader := c.nodes[1].ledger.Replica.GetStatus().LeaderID
				require.NoError(c, c.nodes[leader].ledger.Replica.OfferLeadership(c.ctx, leader%testNodeCount+1))
				time.Sleep(5 * time.Second)
				require.True(c, c.nodes[1].ledger.Replica.GetStatus().LeaderID != leader, "node %d is still the leader", leader)
			}
		}
		groupCount = len(require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Groups)
	})
	return groupCount
}

func TestUnusedSeedsRetireIfEachLeaderPublishesOneEpoch(t *testing.T) {
	groupCount := countGroupsAfterLeaderships(t, 3, 96)
	require.True(t, groupCount == 1, "%d groups remain with 3 epochs for each leader, expected 1", groupCount)
	groupCount = countGroupsAfterLeaderships(t, 1, 96)
	require.True(t, groupCount == 1, "%d groups remain, expected 1", groupCount)
}

// A restored sample counts each client once, so its size cannot end the reviewer's warm-up if there are few clients for each seed.
func TestUnusedSeedsOfFewClientsRetireIfEachLeaderPublishesOneEpoch(t *testing.T) {
	groupCount := countGroupsAfterLeaderships(t, 6, 16)
	require.True(t, groupCount == 1, "%d groups remain with one leader, expected 1", groupCount)
	groupCount = countGroupsAfterLeaderships(t, 1, 16)
	require.True(t, groupCount == 1, "%d groups remain, expected 1", groupCount)
}
