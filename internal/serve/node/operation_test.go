package node

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A rollback drops the unreleased updates, so their clients must not count toward the next release.
func TestRollbackRestartsTheCountOfContributors(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		var kept, merged uint64
		releaseCount := grouping.DefaultConfig().MinReleaseClients
		for marker := range releaseCount - 1 {
			kept = c.contributeUpdate(1, 0, marker).Group
			merged = c.contributeUpdate(1, 1, 16+marker).Group
		}
		merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: merged, Successor: kept})
		for marker := range releaseCount - 1 {
			c.contributeUpdate(1, 0, 8+marker)
		}
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: kept, Version: merge.Version})
		for community := range 2 {
			group := c.contributeUpdate(1, community, 30+community).Group
			c.flushEpoch(1)
			if served := c.readServedModel(group); slices.Max(served) != 0 {
				c.Errorf("group %d serves %v, which is the update of one client", group, served)
			}
		}
	})
}

// With epochs that outlast the interval, the leader must not take every seal.
func TestFollowerFlushesWhileEpochsAreSlow(t *testing.T) {
	const blobSyncDuration = 7 * time.Second
	runWithCluster(t, func(c *testCluster) {
		for id, options := range c.options {
			c.stopNode(id)
			options.EpochInterval = config.DefaultEpochInterval
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, blobDirectory) {
					time.Sleep(blobSyncDuration)
				}
				return nil
			}))
			c.options[id] = options
			c.startNode(id)
		}
		c.network.SetDelay(time.Millisecond, time.Millisecond)
		time.Sleep(startupDuration)
		follower := c.getCoordinator(c.getCoordinator(1).GetStatus().LeaderID%testNodeCount + 1)
		var load sync.WaitGroup
		defer load.Wait()
		load.Go(func() {
			for sequence := uint64(1); sequence <= 200; sequence++ {
				request := c.prepareUpload(1, 0, 0)
				request.Sequence = sequence
				c.sendUpload(1, request)
				time.Sleep(time.Second)
			}
		})
		time.Sleep(2 * startupDuration)
		_, err := follower.Flush(c.ctx, api.FlushRequest{})
		require.NoError(c, err)
	})
}

func TestLaggingNodeLoadsTheCatalogOfTheGivenView(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.network.Isolate("host1")
		time.Sleep(startupDuration)
		c.flushEpoch(2)
		// A replica that reopens its store after a read also has a state older than the view.
		view := c.nodes[2].ledger.GetView()
		state, err := c.nodes[1].defaultTask.catalog.Load(c.ctx, view)
		require.NoError(c, err)
		if state.GetVersion() < view.Catalog.Version {
			c.Errorf("Load returned version %d, expected at least %d", state.GetVersion(), view.Catalog.Version)
		}
	})
}

// The event of an operation stores the request permanently, and every reader of the events parses it.
func TestSettingsThatNoEventCanHoldAreRefused(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		for _, settings := range []string{
			"{\"client_config\":\"\xff\"}",
			fmt.Sprintf(`{"client_config":%q,"client_config":1}`, strings.Repeat("a", 1<<19)),
		} {
			_, err := c.getCoordinator(1).Operate(c.ctx, api.Operation{Type: api.EventSettings, Settings: []byte(settings)})
			c.expectCode(err, api.CodeInvalidSettings)
		}
	})
}

// The reviewer retires the unused initial seeds into the only group with an update.
func TestRetirementReleasesNoUpdateOfOneClient(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":false}`)})
		var group uint64
		for sequence := uint64(1); sequence <= 40; sequence++ {
			request := c.prepareUpload(1, 0, 0)
			request.Sequence = sequence
			group = c.sendUpload(1, request).Group
			c.flushEpoch(1)
		}
		list, err := c.getCoordinator(1).ListGroups(c.ctx)
		require.NoError(c, err)
		if len(list.Groups) != 1 || len(list.Groups[0].Checkpoints) != 0 {
			c.Fatalf("groups are %+v, expected one with no checkpoint of an unused seed", list.Groups)
		}
		if served := c.readServedModel(group); slices.Max(served) != 0 {
			c.Errorf("group %d serves %v, which is the update of one client", group, served)
		}
	})
}

func TestUpdatesFromADiscardedModelHardlyMoveTheRestoredOne(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		kept, merged := c.contributeUpdate(1, 0, 30).Group, c.contributeUpdate(1, 1, 31).Group
		merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: merged, Successor: kept})
		var lateUploads []api.UploadRequest
		for marker := range 10 {
			lateUploads = append(lateUploads, c.prepareUpload(1, 0, marker))
		}
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: kept, Version: merge.Version})
		for _, request := range lateUploads {
			c.sendUpload(2, request)
		}
		c.flushEpoch(1)
		for marker := range 10 {
			c.contributeUpdate(1, 0, 10+marker)
		}
		c.flushEpoch(1)
		if model := c.readWorkingModel(kept); !(model[0] > 0 && model[0] < model[10]/20) {
			c.Errorf("an update from the discarded model has the coefficient %v, expected a positive one far below the fresh %v",
				model[0], model[10])
		}
	})
}
