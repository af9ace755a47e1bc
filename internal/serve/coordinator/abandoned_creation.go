package coordinator

import (
	"context"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/backup"
)

const (
	creationCheckInterval = 10 * time.Second
	// abandonedCheckCount lets a creation survive a partition of its node for about a minute.
	abandonedCheckCount = 7
)

// The reply is empty unless the node is creating or restoring the task.
var methodIsCreatingTask = transport.Method{Name: "coordinator.v1.IsCreatingTask"}

// abortAbandonedCreations aborts each creation or restore whose node has stopped, so that its blobs are collected. It ends once there is a task.
// A mistaken abort deletes no needed blob, because the ledger then rejects the creation.
func (c *Coordinator) abortAbandonedCreations(ctx context.Context) {
	for checkCount := 0; syncutil.Sleep(ctx, creationCheckInterval) && !c.Ledger.GetView().HasTask(); {
		if !c.isCreationAbandoned(ctx) {
			checkCount = 0
		} else if checkCount++; checkCount%abandonedCheckCount == 0 {
			backup.AbortCreations(ctx, c.Ledger)
		}
	}
}

// isCreationAbandoned is true only on the leader, since a creation does not need every other node to reach its own.
func (c *Coordinator) isCreationAbandoned(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if !c.Catalog.HasBlobs() || c.GetStatus().LeaderID != c.NodeID || c.Ledger.IsMigrating() {
		return false
	}
	for _, voter := range c.Ledger.GetView().Control.Voters {
		if voter != c.NodeID && c.Transport.IsReachable(voter) {
			if reply, err := c.Transport.Call(ctx, voter, methodIsCreatingTask, nil); err != nil || len(reply) > 0 {
				return false
			}
		}
	}
	return c.creationCount.Load() == 0
}

func (c *Coordinator) handleIsCreatingTask(context.Context, uint64, []byte) ([]byte, error) {
	if c.creationCount.Load() == 0 {
		return nil, nil
	}
	return []byte{1}, nil
}
