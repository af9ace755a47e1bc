package consensus

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
)

// runAnnouncingCluster has four nodes whose preparations ask for an announcement, and then call prepare.
func runAnnouncingCluster(t *testing.T, prepare func(context.Context) error, test func(*testing.T, *testCluster)) {
	var cluster *testCluster
	configure := func(options *Options) {
		nodeID := options.NodeID
		options.PrepareToReconfigure = func(ctx context.Context) error {
			if !cluster.isAnnounced(nodeID) {
				return ErrNeedsAnnouncement
			}
			return prepare(ctx)
		}
	}
	runClusterTest(t, 4, 48, configure, func(t *testing.T, c *testCluster) {
		cluster = c
		test(t, c)
	})
}

func (c *testCluster) isAnnounced(nodeID uint64) bool {
	value, _ := c.nodes[nodeID].Get([]byte(announcementKey))
	return string(value) == fmt.Sprint(true)
}

func TestAnnouncementLastsUntilTheChangeOfTheVoters(t *testing.T) {
	var preparationCount atomic.Int32
	runAnnouncingCluster(t, func(context.Context) error {
		preparationCount.Add(1)
		time.Sleep(3 * announcementTimeout)
		return nil
	}, func(t *testing.T, c *testCluster) {
		leader, followers := c.findRoles()
		require.NoError(t, c.nodes[leader].RemoveMember(c.newContext(4*announcementTimeout), followers[0]))
		require.True(t, preparationCount.Load() == 1, "the change took %d preparations", preparationCount.Load())
		require.True(t, !c.isAnnounced(leader), "the announcement has outlasted its change")
	})
}

func TestAnnouncementOfAbandonedChangeExpires(t *testing.T) {
	for _, crashesLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("crashesLeader=", crashesLeader), func(t *testing.T) {
			runAnnouncingCluster(t, func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			}, func(t *testing.T, c *testCluster) {
				leader, followers := c.findRoles()
				require.ErrorIs(t, c.nodes[leader].RemoveMember(c.newContext(time.Second), followers[0]), context.DeadlineExceeded)
				require.True(t, c.isAnnounced(followers[1]), "the change was not announced")
				if crashesLeader {
					c.crashNodes(leader)
				}
				time.Sleep(announcementTimeout + time.Second)
				require.True(t, !c.isAnnounced(followers[1]), "the announcement has not expired")
			})
		})
	}
}
