package node

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/consensus"
)

const (
	// maxCatchUpWait leaves 3 s for process start-up and for prepareToServe to return, so that the HTTP port opens within 20 s.
	// A common liveness probe restarts a process after 30 s.
	maxCatchUpWait = 17 * time.Second
	// peerDiscoveryTimeout is how long a starting node looks for a majority.
	peerDiscoveryTimeout = time.Second
	catchUpPollInterval  = 20 * time.Millisecond
)

// WaitForCatchUp returns once the node can serve without delay. It also returns if no majority is reachable, or
// maxCatchUpWait after Start was called, because clients must then see the node's refusals and operators its status.
func (n *Node) WaitForCatchUp(ctx context.Context) {
	if n.ledger.Replica.GetHealth().State == consensus.StateRecovering {
		return // Rejoining with an empty disk takes minutes.
	}
	ctx, cancel := context.WithDeadline(ctx, n.startTime.Add(maxCatchUpWait))
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		defer cancel()
		for delay := peerDiscoveryTimeout; syncutil.Sleep(ctx, delay) && n.canCatchUp(); {
			delay = catchUpPollInterval
		}
	})
	for n.prepareToServe(ctx) != nil && syncutil.Sleep(ctx, catchUpPollInterval) {
		continue
	}
}

func (n *Node) canCatchUp() bool {
	status, reachableCount := n.ledger.Replica.GetStatus(), 0
	for _, member := range status.Members {
		if n.transport.IsReachable(member.NodeID) {
			reachableCount++
		}
	}
	// A starting node with an alarm may wait for its operator.
	isStarting := status.State == consensus.StateStarting && len(status.Alarms) == 0
	return reachableCount > len(status.Members)/2 && (isStarting || status.State == consensus.StateServing)
}

func (n *Node) prepareToServe(ctx context.Context) error {
	return cmp.Or(n.runOnAllTasks(ctx, (*runningTask).prepareVersion), n.CheckReady())
}

func (t *runningTask) prepareVersion(ctx context.Context) error {
	if view := t.ledger.GetView(); view.HasTask() {
		return t.catalog.PrepareVersion(ctx, view)
	}
	return nil
}
