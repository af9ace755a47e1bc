package node

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestDiscardKeepsUpdatesThatOnlyTheirWorkerCannotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 5)
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		leader := c.getCoordinator(1).GetStatus().LeaderID
		followers := slices.DeleteFunc([]uint64{1, 2, 3, 4, 5}, func(id uint64) bool { return id == leader })
		ingress, substitutes := followers[0], followers[1:]
		receipt := c.contributeUpdate(ingress, 0, 0)
		c.stopNode(ingress)
		// Each substitute reaches only the leader, which reaches a majority.
		var hosts []string
		for _, id := range substitutes {
			hosts = append(hosts, fmt.Sprint("host", id))
		}
		c.network.Partition(hosts, hosts)
		time.Sleep(2 * time.Second)

		_, err := c.getCoordinator(leader).Operate(c.ctx, api.Operation{Type: api.EventDiscard, Version: receipt.Epoch})
		c.expectCode(err, api.CodeOperationRejected)
		// The links can also fail just after a discard was accepted.
		discard := &ledgerpb.Operation{Id: []byte("discard"), DiscardEpoch: receipt.Epoch}
		require.Value(c.getCoordinator(leader).Ledger.Propose(c.ctx, &ledgerpb.Command{
			Kind: &ledgerpb.Command_SubmitOperation{SubmitOperation: discard},
		}))
		require.Value(c.getCoordinator(leader).Flush(c.ctx, api.FlushRequest{}))
		if status := c.getCoordinator(leader).GetStatus(); status.DiscardedUpdateCount != 0 || status.AppliedUpdateCount != 1 {
			c.Errorf("%d updates are discarded and %d applied, expected 0 and 1", status.DiscardedUpdateCount, status.AppliedUpdateCount)
		}
	})
}

func TestOneDiscardCoversHeldUpdatesOfSeveralEpochs(t *testing.T) {
	runWithHoldingNodes(t, testNodeCount, func(c *testCluster) {
		const updateCount = 16
		for marker := 1; marker < updateCount; marker++ {
			c.contributeUpdate(1, marker, marker)
		}
		c.removeFromAllNodes(payloadDirectory)
		time.Sleep(startupDuration)
		require.NoError(c, c.discardNextEpoch())
		view := c.nodes[1].ledger.GetView()
		require.True(c, view.CountUnpublishedUpdates() == 0, "the counters are %+v after the discard", view.Counters)
		require.True(c, view.Catalog.EventCount > 2, "only one epoch has discarded updates")
	})
}

// removeFromAllNodes removes a directory while all nodes are stopped, since a running node would repair the others' copies.
func (c *testCluster) removeFromAllNodes(directory string) {
	for id, options := range c.options {
		c.stopNode(id)
		require.NoError(c, options.FS.RemoveAll(options.getPath(directory)))
	}
	for id := range c.options {
		c.startNode(id)
	}
	time.Sleep(startupDuration)
}

func TestDiscardFinishesDespiteOneCutLink(t *testing.T) {
	// Index 0 is the leader.
	for _, link := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			runWithCluster(t, func(c *testCluster) {
				receipt := c.contributeUpdate(1, 0, 0)
				c.contributeUpdate(2, 0, 1)
				c.contributeUpdate(3, 0, 2)
				c.removeFromAllNodes(payloadDirectory)
				leader := c.getCoordinator(1).GetStatus().LeaderID
				nodes := append([]uint64{leader}, slices.DeleteFunc([]uint64{1, 2, 3}, func(id uint64) bool { return id == leader })...)
				c.network.Partition([]string{fmt.Sprint("host", nodes[link[0]])}, []string{fmt.Sprint("host", nodes[link[1]])})
				time.Sleep(2 * time.Second)

				// Only the third node reaches every voter.
				connected := c.getCoordinator(nodes[3-link[0]-link[1]])
				require.Value(connected.Operate(c.ctx, api.Operation{Type: api.EventDiscard, Version: receipt.Epoch}))
				count := connected.GetStatus().DiscardedUpdateCount
				require.True(c, count == 3, "%d updates are discarded, expected 3", count)
			})
		})
	}
}
