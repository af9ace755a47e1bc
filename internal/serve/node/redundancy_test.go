package node

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

// runWithHoldingNodes has nodeCount nodes that hold each update for minutes.
func runWithHoldingNodes(t *testing.T, nodeCount uint64, test func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, nodeCount)
		c.configureNodes(func(options *Options) { options.EpochInterval, options.StepBytes = heldEpochInterval, 1<<30 })
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		// This step spends the initial credit.
		c.contributeUpdate(1, 0, 0)
		time.Sleep(2 * heldEpochInterval)
		test(c)
	})
}

// waitForClusterStatus returns as soon as every member passes the check of `acfl cluster status`.
func (c *testCluster) waitForClusterStatus() {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		members := c.getCoordinator(1).GetStatus().Members
		c.nodes[1].ProbeMembers(c.ctx, members)
		if !slices.ContainsFunc(members, func(member api.Member) bool { return member.UnavailableReason != "" }) {
			return
		}
		require.True(c, time.Now().Before(deadline), "the members are %+v after a minute", members)
	}
}

func (c *testCluster) removeLostNodes(ids ...uint64) {
	c.Helper()
	for _, id := range ids {
		c.stopNode(id)
	}
	time.Sleep(3 * time.Second)
	for _, id := range ids {
		require.NoError(c, c.getCoordinator(1).RemoveLostMember(c.ctx, id))
	}
}

// Nodes 1 to 3 remain. Half of the data was written while node 3 was isolated.
func TestAnyDiskCanBeLostOnceStatusSucceedsAfterRemovalOfLostNodes(t *testing.T) {
	for name, removed := range map[string][][]uint64{"one of four": {{4}}, "three of six": {{5, 6}, {4}}} {
		t.Run(name, func(t *testing.T) {
			runWithHoldingNodes(t, uint64(3+len(slices.Concat(removed...))), func(c *testCluster) {
				const updateCount = 9
				for marker := 1; marker < updateCount; marker++ {
					if marker == updateCount/2 {
						c.flushEpoch(1)
						c.network.Isolate("host3")
						time.Sleep(3 * time.Second)
					}
					c.contributeUpdate(2, marker%2, marker)
				}
				c.network.Heal()
				for _, ids := range removed {
					c.waitForClusterStatus()
					c.removeLostNodes(ids...)
				}
				c.waitForClusterStatus()

				// The restart empties the caches.
				c.stopNodes()
				c.configureNode(2, func(options *Options) { options.FS = vfs.NewMem() })
				for id := range uint64(3) {
					c.startNode(id + 1)
				}
				time.Sleep(startupDuration)
				require.NoError(c, c.tryFlush(api.FlushRequest{}))
				sum := c.sumWorkingModels()
				require.True(c, !slices.Contains(sum[:updateCount], 0), "the working models %v lack an update", sum)
			})
		})
	}
}

// While node 4 is isolated, an update has two data shards on nodes 1 to 3.
func TestRemovalFirstPublishesUpdatesThatLackSpareFragment(t *testing.T) {
	runWithHoldingNodes(t, 4, func(c *testCluster) {
		c.network.Isolate("host4")
		time.Sleep(3 * time.Second)
		for marker := 1; marker < 16; marker++ {
			c.contributeUpdate(1, marker, marker)
		}
		c.network.Heal()
		c.waitForClusterStatus()
		removal := make(chan error)
		go func() { removal <- c.getCoordinator(1).RemoveMember(c.ctx, 3) }()
		view := require.Value(c.nodes[1].ledger.WaitForView(c.ctx, func(view *ledger.View) bool { return len(view.Control.Voters) == 3 }))
		require.NoError(c, <-removal)
		require.True(c, view.CountUnpublishedUpdates() == 0, "the voters changed with %d unpublished updates", view.CountUnpublishedUpdates())
	})
}

// measureBlobBytes returns the largest size of the blobs on a running node.
func (c *testCluster) measureBlobBytes() (byteCount int64) {
	for id := range c.nodes {
		byteCount = max(byteCount, c.getCoordinator(id).Capacity.Blobs.GetSpace().LiveBytes)
	}
	return byteCount
}

func TestOutageAfterRemovalRewritesNoBlobs(t *testing.T) {
	for name, removeNode := range map[string]func(c *testCluster, id uint64){
		"running node": func(c *testCluster, id uint64) {
			require.NoError(c, c.getCoordinator(1).RemoveMember(c.ctx, id))
			c.stopNode(id)
			time.Sleep(time.Minute)
		},
		// The outage begins before the removal.
		"lost node": nil,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 7)
				c.formatNodes()
				c.startNodes()
				require.NoError(c, c.tryCreateDenseTask(1<<16))
				if removeNode != nil {
					removeNode(c, 7)
				}
				time.Sleep(time.Minute)
				earlierBytes, leader := c.measureBlobBytes(), c.getCoordinator(1).GetStatus().LeaderID
				c.stopNode(leader)
				c.stopNode(slices.Min(slices.Collect(maps.Keys(c.nodes))))
				if removeNode == nil {
					lost := slices.Max(slices.Collect(maps.Keys(c.nodes)))
					c.stopNode(lost)
					time.Sleep(startupDuration)
					require.NoError(c, c.getCoordinator(slices.Min(slices.Collect(maps.Keys(c.nodes)))).RemoveLostMember(c.ctx, lost))
				}
				time.Sleep(time.Minute)
				require.True(c, c.measureBlobBytes() <= earlierBytes, "the blobs grew from %d to %d bytes", earlierBytes, c.measureBlobBytes())
			})
		})
	}
}

// runWithDisksOfPlannedSize has a task whose groups just fit. Every disk has the size c.diskBytes[0].
func runWithDisksOfPlannedSize(t *testing.T, nodeCount uint64, test func(*smallDiskCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &smallDiskCluster{testCluster: newCluster(t, nodeCount)}
		c.configureNodes(func(options *Options) {
			options.FS = storetest.SmallDisk{FS: options.FS, GetTotalBytes: c.diskBytes[0].Load}
			options.Registerer = prometheus.NewRegistry()
		})
		c.diskBytes[0].Store(4 << 30)
		c.formatNodes()
		c.startNodes()
		require.NoError(c, c.tryCreateDenseTask(1<<18))
		time.Sleep(startupDuration)
		plan, groupCount := c.getPlan()
		c.diskBytes[0].Add(plan.CountNodeBytes(groupCount) + 1<<20 - plan.DiskBytes)
		time.Sleep(startupDuration)
		test(c)
	})
}

// Four voters store half of each chunk, and three a copy.
func TestRemovalIsRefusedUnlessRemainingDisksCarryTheTasks(t *testing.T) {
	runWithDisksOfPlannedSize(t, 4, func(c *smallDiskCluster) {
		err := c.getCoordinator(1).RemoveMember(c.ctx, 4)
		c.expectCode(err, api.CodeOperationRejected)
		require.ErrorContains(c, err, "the disks are too small: without node 4")
		c.stopNode(4)
		time.Sleep(startupDuration)
		require.ErrorContains(c, c.getCoordinator(1).RemoveLostMember(c.ctx, 4), "the disks are too small: without node 4")

		c.diskBytes[0].Store(4 << 30)
		time.Sleep(startupDuration)
		require.NoError(c, c.getCoordinator(1).RemoveLostMember(c.ctx, 4))
	})
}

// Five voters plan more space for an outage than four.
func TestAddedVoterMakesNoGroupExcess(t *testing.T) {
	runWithDisksOfPlannedSize(t, 4, func(c *smallDiskCluster) {
		options := c.options[4]
		options.NodeID, options.PeerListenAddress, options.Network = 5, "host5:1", c.network.GetHost("host5")
		options.FS, options.Registerer = storetest.SmallDisk{FS: vfs.NewMem(), GetTotalBytes: c.diskBytes[0].Load}, nil
		c.options[5] = options
		c.startNode(5)
		require.NoError(c, c.getCoordinator(1).AddMember(c.ctx, api.Member{NodeID: 5, PeerAddress: options.PeerListenAddress}))
		time.Sleep(startupDuration)
		c.waitForClusterStatus()
		plan, groupCount := c.getPlan()
		require.True(c, plan.CountMaxGroups() < groupCount, "five voters carry all %d groups", groupCount)

		// Another program leaves the task too little for its reserve.
		coordinator := c.getCoordinator(1)
		fillerBytes := coordinator.Payloads.GetSpace().AvailableBytes - coordinator.Capacity.Reserve.GetLedgerBytes() - 4<<20
		for _, options := range c.options {
			file := require.Value(options.FS.Create("/filler", vfs.WriteCategoryUnspecified))
			_, err := file.Write(make([]byte, fillerBytes))
			require.NoError(c, errors.Join(err, file.Close()))
		}
		time.Sleep(startupDuration)
		_, keptCount := coordinator.Capacity.GetGroupLimits(c.ctx, coordinator.Catalog.GetLoaded())
		require.True(c, keptCount >= groupCount, "the task may keep %d of its %d groups", keptCount, groupCount)
	})
}

// With two of six voters down, a chunk survives the loss of three only as a copy on each running one.
func TestChangeIsRefusedUnlessDisksCarryTheLargerCodeOfAnOutage(t *testing.T) {
	runWithDisksOfPlannedSize(t, 6, func(c *smallDiskCluster) {
		c.stopNode(5)
		c.stopNode(6)
		time.Sleep(startupDuration)
		earlierBytes := c.measureBlobBytes()
		require.ErrorContains(c, c.nodes[1].prepareToReconfigure(c.ctx), "while only 4 of 6 voters run")
		require.True(c, c.measureBlobBytes() <= earlierBytes, "the blobs grew from %d to %d bytes", earlierBytes, c.measureBlobBytes())
		c.diskBytes[0].Store(4 << 30)
		time.Sleep(startupDuration)
		require.NoError(c, c.getCoordinator(1).RemoveMember(c.ctx, 6))
	})
}
