package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/testutil/require"
)

// Each epoch loses the connections of one node once, a round trip later than the previous epoch did.
func TestFailedConnectionToReachableNodeFailsNoEpochAttempt(t *testing.T) {
	const linkDelay, nodeCount, communityCount = 10 * time.Millisecond, 4, 3
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, nodeCount)
				var registries []*prometheus.Registry
				c.configureNodes(func(o *Options) {
					registry := prometheus.NewRegistry()
					// No vector fits in the cache, so an owner also fetches fragments.
					o.MemoryBytes, o.Registerer, registries = 1024, registry, append(registries, registry)
				})
				c.formatNodes()
				c.startNodes()
				c.createTask("w")
				c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
				c.network.SetDelay(linkDelay, linkDelay)
				updateCount := 0
				for offset, isPublished := linkDelay/2, false; !isPublished; offset += 2 * linkDelay {
					for range communityCount * nodeCount {
						nodeID := uint64(1 + updateCount%nodeCount)
						request := c.prepareUpload(nodeID, updateCount%communityCount, updateCount%testParameterCount)
						updateCount++
						request.Sequence = uint64(updateCount)
						c.sendUpload(nodeID, request)
					}
					leaderID := c.getLeaderID()
					leader, targetID := c.getCoordinator(leaderID), leaderID
					if role == "follower" {
						targetID = leaderID%nodeCount + 1
					}
					epoch := leader.Ledger.GetView().GetOpenEpoch()
					require.Value(leader.Ledger.RequestSeal(c.ctx, 0, false))
					require.Value(leader.Ledger.WaitForView(c.ctx, isSealed))
					time.Sleep(offset)
					isPublished = leader.GetStatus().Version >= epoch
					c.network.ResetConnections(fmt.Sprint("host", targetID))
					time.Sleep(time.Minute)
					failureCount := countEpochFailures(registries)
					require.True(c, failureCount == 0, "%d attempts failed after a reset %v after the seal", failureCount, offset)
					c.expectUpdateCounts(updateCount, updateCount)
				}
				require.True(c, updateCount > 3*communityCount*nodeCount, "only %d updates were sent", updateCount)
			})
		})
	}
}

func isSealed(view *ledger.View) bool { return view.Control.Sealed != nil }
