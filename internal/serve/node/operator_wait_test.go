package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// uploadToAllGroups sends an update of each community, as the client of marker.
func (c *testCluster) uploadToAllGroups(marker int) {
	for community := range 2 * testSignatureSize {
		request := c.prepareUpload(1, community, marker)
		request.Sequence = uint64(1 + community)
		c.sendUpload(1, request)
	}
}

// uploadWithoutNode3 sends updates that each need the fragment of node 4 to survive the loss of a minority.
func (c *testCluster) uploadWithoutNode3() {
	c.network.Isolate("host3")
	time.Sleep(3 * time.Second)
	c.uploadToAllGroups(2)
	c.network.Heal()
	time.Sleep(startupDuration)
}

// runWithLongFlush has four nodes with so many held groups and such slow epochs that a flush takes over two minutes.
func runWithLongFlush(t *testing.T, test func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		var isSlow atomic.Bool
		c.configureNodes(func(options *Options) {
			options.StepBytes, options.Grouping.InitialSeeds = 1<<30, 128
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isSlow.Load() && operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, blobDirectory) {
					time.Sleep(4 * time.Second)
				}
				return nil
			}))
		})
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		c.uploadToAllGroups(1)
		isSlow.Store(true)
		defer isSlow.Store(false)
		test(c)
	})
}

func TestOperatorWaitsWhileEpochsArePublished(t *testing.T) {
	for name, command := range map[string]func(c *testCluster) error{
		"flush": func(c *testCluster) error {
			_, err := c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{})
			return err
		},
		"removal": func(c *testCluster) error {
			c.uploadWithoutNode3()
			return c.getCoordinator(1).RemoveMember(c.ctx, 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLongFlush(t, func(c *testCluster) {
				progress := make(chan string, 1)
				time.AfterFunc(90*time.Second, func() { progress <- c.getCoordinator(1).GetStatus().Progress })
				startTime := time.Now()
				require.NoError(c, command(c))
				require.True(c, time.Since(startTime) > 2*time.Minute, "the command took only %v", time.Since(startTime))
				require.True(c, c.nodes[1].ledger.GetView().CountUnpublishedUpdates() == 0, "updates remain unpublished")
				require.True(c, strings.Contains(<-progress, "updates left to flush"), "the status showed no progress")
			})
		})
	}
}

func TestAnyDiskCanBeLostOnceRemovalSucceedsWithHeldUpdates(t *testing.T) {
	runWithLongFlush(t, func(c *testCluster) {
		require.NoError(c, c.getCoordinator(1).RemoveMember(c.ctx, 4))
		require.True(c, c.nodes[1].ledger.GetView().CountUnpublishedUpdates() > 0, "the removal has waited for the flush")
		c.stopNodes()
		require.NoError(c, c.options[2].FS.RemoveAll(c.options[2].DataDirectory))
		for id := range uint64(3) {
			c.startNode(id + 1)
		}
		time.Sleep(2 * startupDuration)
		_, err := c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{})
		require.NoError(c, err)
	})
}

func TestRestartedNodeWaitsOnlyForHeldUpdatesThatLackFragments(t *testing.T) {
	for _, losesPayloads := range []bool{false, true} {
		runWithLongFlush(t, func(c *testCluster) {
			c.uploadWithoutNode3()
			c.stopNode(4)
			if options := c.options[4]; losesPayloads {
				require.NoError(c, options.FS.RemoveAll(options.getPath(payloadDirectory)))
			}
			c.startNode(4)
			_, err := c.nodes[1].ledger.RequestSeal(c.ctx, 0, true)
			require.NoError(c, err)
			<-c.nodes[4].repaired
			count := c.nodes[4].ledger.GetView().CountUnpublishedUpdates()
			require.True(c, (count == 0) == losesPayloads, "node 4 serves with %d unpublished updates; losesPayloads is %t", count, losesPayloads)
		})
	}
}

func TestFlushEndsWithoutProgress(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.stallByLostBuffer()
		_, err := c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{})
		require.ErrorContains(c, err, "no progress for 2m0s")
	})
}

func TestFlushFailsIfRestoreDropsItsUpdates(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		backup := c.writeBackupBytes()
		c.stallByLostBuffer()
		result := make(chan error)
		go func() {
			_, err := c.getCoordinator(2).Flush(c.ctx, api.FlushRequest{})
			result <- err
		}()
		time.Sleep(time.Second)
		require.Value(c.tryReplace(backup, nil))
		c.expectCode(<-result, api.CodeOperationRejected)
	})
}
