package node

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/bytecache"
	"github.com/acfl/acfl/internal/testutil/require"
)

// runWithSlowDisks gives test a function that sets the duration of a node's fsyncs.
func runWithSlowDisks(t *testing.T, test func(c *testCluster, setSyncDelay func(nodeID uint64, delay time.Duration))) {
	runWithSlowDisksAndTimeout(t, 0, test)
}

func runWithSlowDisksAndTimeout(
	t *testing.T, electionTimeout time.Duration, test func(c *testCluster, setSyncDelay func(nodeID uint64, delay time.Duration)),
) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		var delays [testNodeCount + 1]atomic.Int64
		for id, options := range c.options {
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSyncData {
					time.Sleep(time.Duration(delays[id].Load()))
				}
				return nil
			}))
			options.ElectionTimeout = electionTimeout
			c.options[id] = options
		}
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		// The task is durable on a majority only. The other node must not sync it at the test's speed.
		time.Sleep(time.Second)
		test(c, func(nodeID uint64, delay time.Duration) { delays[nodeID].Store(int64(delay)) })
	})
}

// The clock is simulated.
func TestNodeWithSlowDiskRefusesPromptlyAndIsNotReady(t *testing.T) {
	for offset, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			runWithSlowDisks(t, func(c *testCluster, setSyncDelay func(uint64, time.Duration)) {
				slowID := 1 + (c.getCoordinator(1).GetStatus().LeaderID-1+uint64(offset))%testNodeCount
				slow, request := c.getCoordinator(slowID), c.prepareUpload(slowID, 0, 0)
				setSyncDelay(slowID, 10*time.Second)
				startTime, results := time.Now(), make(chan error, 1)
				go func() {
					_, err := slow.Upload(c.ctx, request)
					results <- err
				}()
				time.Sleep(500 * time.Millisecond)
				_, readErr := slow.GetGroupModel(c.ctx, 1, api.EncodingF32)
				if uploadErr := <-results; uploadErr == nil || readErr == nil || time.Since(startTime) > 1500*time.Millisecond {
					c.Errorf("the requests in progress ended after %s with errors %v and %v", time.Since(startTime), uploadErr, readErr)
				}
				c.expectCode(slow.CheckReady(), api.CodeUnavailable)
				_, err := slow.AdmitUpload(c.ctx, request.ClientID, request.Sequence)
				c.expectCode(err, api.CodeUnavailable)
				if alarms := slow.GetStatus().Alarms; !strings.Contains(strings.Join(alarms, "\n"), "behind") {
					c.Errorf("the alarms are %q, expected one about the lag", alarms)
				}
				if !c.sendUpload(1+slowID%testNodeCount, request).Duplicate {
					c.Error("the resend to another node was not a duplicate")
				}

				setSyncDelay(slowID, 0)
				time.Sleep(startupDuration)
				require.NoError(c, slow.CheckReady())
				c.contributeUpdate(slowID, 0, 1)
			})
		})
	}
}

func TestNodesWithEquallySlowDisksStayReady(t *testing.T) {
	runWithSlowDisks(t, func(c *testCluster, setSyncDelay func(uint64, time.Duration)) {
		for id := range c.nodes {
			setSyncDelay(id, 1500*time.Millisecond)
			defer setSyncDelay(id, 0)
		}
		for id := range c.nodes {
			c.contributeUpdate(id, 0, int(id))
			require.NoError(c, c.getCoordinator(id).CheckReady())
		}
	})
}

// uploadWithSlowFsyncs returns the errors of overlapping uploads, and of CheckReady after each.
// The nodes' fsyncs take a little over syncDelay and are out of phase, so a node is up to one fsync behind the majority.
func uploadWithSlowFsyncs(t *testing.T, syncDelay, electionTimeout time.Duration) error {
	errs := make([]error, testParameterCount)
	runWithSlowDisksAndTimeout(t, electionTimeout, func(c *testCluster, setSyncDelay func(uint64, time.Duration)) {
		var requests []api.UploadRequest
		for marker := range testParameterCount {
			requests = append(requests, c.prepareUpload(1, 0, marker))
		}
		for id := range c.nodes {
			setSyncDelay(id, syncDelay+time.Duration(20*id)*time.Millisecond)
			defer setSyncDelay(id, 0)
		}
		var uploads sync.WaitGroup
		for index, request := range requests {
			coordinator := c.getCoordinator(uint64(1 + index%testNodeCount))
			uploads.Go(func() {
				_, err := coordinator.Upload(c.ctx, request)
				errs[index] = errors.Join(err, coordinator.CheckReady())
			})
			time.Sleep(330 * time.Millisecond)
		}
		uploads.Wait()
	})
	return errors.Join(errs...)
}

func TestNodesWithSubsecondFsyncsStayReadyUnderLoad(t *testing.T) {
	require.NoError(t, uploadWithSlowFsyncs(t, 750*time.Millisecond, 0))
}

func TestNodesWithFsyncsOverOneSecondStayReadyUnderLoad(t *testing.T) {
	for _, syncDelay := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond} {
		require.NoError(t, uploadWithSlowFsyncs(t, syncDelay, 2*syncDelay))
	}
}

func clearCache[Key comparable](cache *bytecache.Cache[Key]) {
	cache.DeleteFunc(func(Key) bool { return true })
}

// An owner that has not cached a group's unreleased sum first reads its own fragment. That read makes the disk slow.
func TestEpochDoesNotWaitForTheTimeoutOfAnOwnerWhoseDiskBecomesSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 5)
		var isArmed atomic.Bool
		var slowID atomic.Uint64
		for id, options := range c.options {
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isBlobRead := operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, blobDirectory)
				if isBlobRead && isArmed.Load() {
					slowID.CompareAndSwap(0, id)
				}
				if slowID.Load() == id && (isBlobRead || operation.Kind == errorfs.OpFileSyncData) {
					<-t.Context().Done()
				}
				return nil
			}))
			c.options[id] = options
		}
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.contributeUpdate(1, 0, 0)
		c.flushEpoch(1)
		receipt := c.contributeUpdate(1, 0, 1)
		time.Sleep(startupDuration)
		for _, node := range c.nodes {
			clearCache(node.vectors)
		}
		isArmed.Store(true)
		go func() { _, _ = c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{}) }()
		require.WaitUntil(t, time.Second, "the owner reads its disk", func() bool { return slowID.Load() != 0 })
		otherID := 1 + slowID.Load()%5
		c.contributeUpdate(otherID, 0, 2)
		// The step's timeout is 10 s.
		require.WaitUntil(t, 9*time.Second, "the epoch is published",
			func() bool { return c.getCoordinator(otherID).GetStatus().Version >= receipt.Epoch })
	})
}
