package node

import (
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Both tasks number their initial groups from 1, and only the seeds' random directions decide which community gets which.
func TestGroupOfAnUnrelatedBackupContinuesNoGroupWithItsID(t *testing.T) {
	const communityCount = 6
	runWithCluster(t, func(c *testCluster) {
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		other := c.selectTask("other")
		other.createTask("w")
		other.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		for community := range communityCount {
			for _, task := range []*testCluster{c, other} {
				task.contributeUpdate(1, community, community)
				task.flushEpoch(1)
			}
		}
		liveGroups := require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Groups
		backup := other.writeBackupBytes()
		require.Value(c.tryReplace(backup, nil))
		require.Value(c.tryReplace(backup, nil))
		for _, group := range liveGroups {
			require.True(c, c.getCoordinator(1).Ledger.GetView().FindRestoration(group.ID) == 0,
				"the clients of group %d follow another task's group with that ID", group.ID)
			require.True(c, c.getCoordinator(1).Ledger.GetView().FindSeed(group.ID) == nil,
				"group %d now has the model of another task's group %d, and keeps its clients", group.ID, group.ID)
		}
	})
}

// Only the live task's client records say which anchored group each client belongs to.
func TestBackupInTransitionReplacesOnlyASuccessorOfTheSameTask(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.contributeWithLocale("en-US", 0, 8)
		dialect := c.contributeWithLocale("de-CH", 1, 4)
		backup := c.createSuccessor(1, successorName).writeBackupBytes()
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, successorName))
		time.Sleep(time.Second)

		plain := c.selectTask("plain")
		var err error
		plain.task, _, err = c.nodes[1].CreateTask(c.ctx, plain.taskName, encodeSuccessorTask())
		require.NoError(c, err)
		_, err = plain.tryReplace(backup, nil)
		c.expectCode(err, api.CodeTaskConflict)

		recreated := c.createSuccessor(1, successorName)
		require.Value(recreated.tryReplace(backup, nil))
		group := recreated.migrateClient("de-CH0", 0)
		require.True(c, group == dialect, "a former client of group %d is in group %d", dialect, group)
	})
}
