package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// requireClientGroup checks every request that reads a client's group from its record.
func (c *testCluster) requireClientGroup(clientID string, expected uint64) {
	c.Helper()
	actual := c.checkInWithLocale(clientID, "", nil).Group
	require.True(c, actual == expected, "a refresh of %s has the group %d, expected %d", clientID, actual, expected)
	label := require.Value(c.getCoordinator(1).GetClientStatus(c.ctx, clientID)).Group
	require.True(c, label != nil && label.ID == expected, "the status of %s has the group %v, expected %d", clientID, label, expected)
}

func TestClientFollowsUndoneMerge(t *testing.T) {
	for name, isReplaced := range map[string]bool{"rollback": false, "restore": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(c *testCluster) {
				english, german := c.contributeWithLocale("en-US", 0, 6), c.contributeWithLocale("de-CH", 1, 5)
				backup := c.writeBackupBytes()
				merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: german, Successor: english})
				c.requireClientGroup("de-CH0", english)
				if isReplaced {
					require.Value(c.getCoordinator(1).Replace(c.ctx, bytes.NewReader(backup)))
				} else {
					c.applyOperation(api.Operation{Type: api.EventRollback, Group: english, Version: merge.Version})
				}
				returned := c.checkInWithLocale("new", "", encodeBody(1, -1)).Group
				require.True(c, returned != english, "the merge was not undone")
				c.requireClientGroup("de-CH0", returned)
				c.requireClientGroup("en-US0", english)
			})
		})
	}
}

func TestClientWithoutUpdateInSuccessorTaskHasItsInheritedGroup(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		english, german := c.contributeWithLocale("en-US", 0, 6), c.contributeWithLocale("de-CH", 1, 5)
		successor := c.createSuccessor(1, successorName)
		for clientID, expected := range map[string]uint64{"de-CH0": german, "en-US0": english} {
			actual := successor.checkInWithLocale(clientID, "", nil).Group
			require.True(c, actual == expected, "a refresh of %s has the group %d, expected %d", clientID, actual, expected)
		}
	})
}

func TestLaggingNodeAnswersNoAskFromStaleState(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		english, german := c.contributeUpdate(1, 0, 0).Group, c.contributeUpdate(1, 1, 1).Group
		c.flushEpoch(1)
		time.Sleep(time.Second)
		c.network.Isolate("host3")
		time.Sleep(startupDuration)
		c.applyOperation(api.Operation{Type: api.EventMerge, Group: german, Successor: english})
		ask := api.CheckInRequest{ClientID: "client1", TaskID: c.task.TaskID, Encoding: api.EncodingF32, IsAsk: true}
		reply, err := c.getCoordinator(3).CheckIn(c.ctx, ask)
		require.True(c, err != nil, "an isolated node names the group %d, which is merged into %d", reply.Group, english)
		c.network.Heal()
		time.Sleep(startupDuration)
		require.True(c, c.sendAsk(3, 1).Group == english, "the healed node does not name the successor")
	})
}
