package node

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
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
		if status := c.getCoordinator(leader).GetStatus(); status.DiscardedUpdateCount != 0 || status.AppliedUpdateCount != 1 {
			c.Errorf("%d updates are discarded and %d applied, expected 0 and 1", status.DiscardedUpdateCount, status.AppliedUpdateCount)
		}
		c.expectCode(err, api.CodeOperationRejected)
	})
}
