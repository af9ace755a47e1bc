package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A stalled log stands for a long snapshot transfer: the follower knows the leader, and applies nothing.
func TestLaggingFollowerCollectsPublishedPayloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		var stalledID atomic.Uint64
		for id, options := range c.options {
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isLogSync := operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".log")
				for isLogSync && stalledID.Load() == id {
					time.Sleep(time.Second)
				}
				return nil
			}))
			c.options[id] = options
		}
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		leaderID, followerID := c.selectFollower()
		time.Sleep(startupDuration)
		stalledID.Store(followerID)
		defer stalledID.Store(0)
		c.contributeUpdate(leaderID, 0, 0)
		follower := c.getCoordinator(followerID)
		isEmpty := func() bool { return follower.Payloads.GetSpace().LiveBytes == 0 }
		require.WaitUntil(t, time.Minute, "the follower stores the payload", func() bool { return !isEmpty() })
		for range 1 + ledger.StampWindow {
			c.flushEpoch(leaderID)
		}
		require.WaitUntil(t, time.Minute, "the published payload is collected", isEmpty)
		if health := follower.Ledger.Replica.GetHealth(); health.LeaderID != leaderID || !health.IsLagging {
			t.Errorf("the follower's health is %+v, expected leader %d and IsLagging", health, leaderID)
		}
	})
}
