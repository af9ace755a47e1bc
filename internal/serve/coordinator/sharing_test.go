package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/payload"
	"github.com/acfl/acfl/internal/testutil/require"
)

func addCoordinator(t *testing.T, tasks *TaskSet) *Coordinator {
	peers := require.Value(transport.New(transport.Options{ClusterID: "test", NodeID: 1}))
	payloads := require.Value(payload.Open(payload.Options{FS: vfs.NewMem(), Directory: "/payloads", Transport: peers, NodeID: 1}))
	t.Cleanup(func() { require.NoError(t, payloads.Close()) })
	c := &Coordinator{Options: Options{Tasks: tasks, Transport: peers, Payloads: payloads}, queue: newRequestQueue()}
	c.quorum.Store(new(context.Background()))
	tasks.coordinators.Store(c, nil)
	return c
}

func TestFloodIsQueuedOnlyWhileAnotherTaskIsActive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tasks TaskSet
		flooded, quiet := addCoordinator(t, &tasks), addCoordinator(t, &tasks)
		maxLoad := flooded.queue.maxLoad
		// Each request executes for a second.
		expectExecuting := func(c *Coordinator, requestCount, expectedCount int64) *atomic.Int64 {
			t.Helper()
			var begunCount atomic.Int64
			for range requestCount {
				go func() {
					ctx, end := c.beginRequest(t.Context(), nil)
					defer end()
					if ctx.Err() == nil {
						begunCount.Add(1)
						time.Sleep(time.Second)
					}
				}()
			}
			if synctest.Wait(); begunCount.Load() != expectedCount || c.requestLoad.Load() != requestCount {
				t.Errorf("%d of %d requests execute, expected %d of %d",
					begunCount.Load(), c.requestLoad.Load(), expectedCount, requestCount)
			}
			return &begunCount
		}
		for range 2 {
			expectExecuting(flooded, 3*maxLoad, 3*maxLoad)
			expectExecuting(quiet, 1, 1)
			time.Sleep(time.Minute)
			begunCount := expectExecuting(flooded, 3*maxLoad, maxLoad)
			expectExecuting(quiet, maxLoad, maxLoad)
			if time.Sleep(activeTaskDuration); begunCount.Load() != 3*maxLoad {
				t.Errorf("%d requests were executed, expected all %d", begunCount.Load(), 3*maxLoad)
			}
		}
	})
}

func TestRequestsOfAnEndedTaskLimitNoOtherTask(t *testing.T) {
	var tasks TaskSet
	current, former := addCoordinator(t, &tasks), addCoordinator(t, &tasks)
	for _, isEnded := range []bool{true, false} {
		_, end := former.beginRequest(t.Context(), nil)
		refusal := former.checkNotEnded(&catalog.State{Settings: catalog.Settings{Ended: isEnded}})
		end()
		if isActive := current.isOtherTaskActive(time.Now()); isActive == isEnded {
			t.Errorf("after a request with the refusal %v, isOtherTaskActive returns %t", refusal, isActive)
		}
	}
}
