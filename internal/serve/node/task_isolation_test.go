package node

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// addStalledTask adds the task "stalled", and removes every copy of its only payload.
func (c *testCluster) addStalledTask() *testCluster {
	stalled := c.addNamedTask("stalled")
	stalled.contributeUpdate(1, 0, 0)
	c.removeFromAllNodes(tasksDirectory + "/1-stalled/" + payloadDirectory)
	return stalled
}

func TestStalledTaskDelaysNoOtherAndIsNamedByAnErasure(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		stalled := c.addStalledTask()
		c.contributeUpdate(1, 0, 0)
		require.ErrorContains(c, c.nodes[1].EraseClient(c.ctx, "client0"), `task "stalled"`)
		if tasks := require.Value(c.nodes[2].ListTasks(c.ctx)).Tasks; tasks[0].ClientCount != 0 || tasks[1].StalledEpoch == 0 {
			c.Errorf("the tasks are %+v, expected no client in the first and a stalled epoch in the second", tasks)
		}
		c.expectCode(stalled.serveUpload(1, stalled.prepareUpload(1, 0, 1)), api.CodeOverloaded)
		require.NoError(c, c.serveUpload(1, c.prepareUpload(1, 0, 1)))
		c.flushEpoch(2)

		// A node with an empty disk serves at once, and is repairing until the stall ends.
		c.stopNode(3)
		require.NoError(c, c.options[3].FS.RemoveAll(c.options[3].DataDirectory))
		c.startNode(3)
		time.Sleep(startupDuration)
		require.NoError(c, c.nodes[3].CheckReady())
		require.ErrorContains(c, c.nodes[1].probeMember(c.ctx, &api.Member{NodeID: 3}), "not published")
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, "stalled"))
		time.Sleep(startupDuration)
		require.NoError(c, c.nodes[1].probeMember(c.ctx, &api.Member{NodeID: 3}))
	})
}

func TestStalledTaskDoesNotKeepEmptyNodeFromVoting(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.addStalledTask()
		c.stopNode(3)
		require.NoError(c, c.options[3].FS.RemoveAll(c.options[3].DataDirectory))
		c.startNode(3)
		time.Sleep(2 * startupDuration)
		tasks := require.Value(c.nodes[1].ListTasks(c.ctx)).Tasks
		require.True(c, tasks[0].StalledEpoch == 0 && tasks[1].StalledEpoch != 0,
			"the tasks are %+v, expected a stalled epoch only in the second", tasks)
		require.NoError(c, c.nodes[3].CheckReady())
	})
}

func TestOverloadOfOneTaskRefusesNoClientOfAnother(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		busy := c.addNamedTask("busy")
		c.network.SetDelay(time.Millisecond, time.Millisecond)
		var requests sync.WaitGroup
		defer requests.Wait()
		for range 600 {
			requests.Go(func() { _, _ = busy.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{ClientID: "load"}) })
		}
		synctest.Wait()
		c.expectCode(c.nodes[1].ShedCheckIn("busy"), api.CodeOverloaded)
		require.NoError(c, c.nodes[1].ShedCheckIn(api.DefaultTaskName))
	})
}

func TestQuotaLimitsTheRateOfAllNodesTogether(t *testing.T) {
	const quota, offeredRate, seconds = 10, 50, 20
	runWithCluster(t, func(c *testCluster) {
		limited := c.addNamedTask("limited")
		limited.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"quota":{"max_updates_per_second":10}}`)})
		limitedRequest, request := limited.prepareUpload(1, 0, 0), c.prepareUpload(1, 0, 0)
		ticks := time.Tick(time.Second / offeredRate)
		startTime := time.Now()
		for sequence := uint64(1); sequence <= offeredRate*seconds; sequence++ {
			<-ticks
			limitedRequest.Sequence, request.Sequence = sequence, sequence
			// These uploads count as admitted, like those whose bodies arrive slowly.
			if _, err := limited.getCoordinator(1+sequence%testNodeCount).Upload(c.ctx, limitedRequest); err != nil {
				c.expectCode(err, api.CodeRateLimited)
				_, err = limited.getCoordinator(1+sequence%testNodeCount).AdmitUpload(c.ctx, "new client", 1)
				c.expectCode(err, api.CodeRateLimited)
			}
			require.NoError(c, c.serveUpload(1, request))
		}
		// The bucket holds two bursts of one second.
		expected := quota * (time.Since(startTime).Seconds() + 2)
		if count := limited.getCoordinator(1).GetStatus().AcceptedUpdateCount; math.Abs(float64(count)-expected) > quota {
			c.Errorf("the task accepted %d updates, expected %.0f", count, expected)
		}
	})
}

func TestTaskThatFillsItsShareOfTheDisksLeavesTheOtherShare(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		const poolBytes = 4 << 20
		ledgerBytes := c.getCoordinator(1).Capacity.Reserve.GetLedgerBytes()
		publicationBytes := c.getCoordinator(1).Capacity.Reserve.GetPublicationBytes()
		busy := c.addNamedTask("busy")
		for id := range c.nodes {
			c.setFreeBytes(id, 2*publicationBytes-ledgerBytes+poolBytes)
		}
		fillShare := func(task *testCluster) (uploadCount uint64) {
			for request := task.prepareUpload(1, 0, 0); ; request.Sequence++ {
				if _, err := task.getCoordinator(1).Upload(c.ctx, request); err != nil {
					time.Sleep(3 * time.Second)
					return request.Sequence - 1
				}
			}
		}
		busyCount, defaultCount := fillShare(busy), fillShare(c.testCluster)
		c.Logf("the first task stored %d uploads, and the second %d", busyCount, defaultCount)
		if busyCount == 0 || defaultCount < busyCount/2 {
			c.Error("expected the second task to store at least half as many")
		}
		busy.flushEpoch(1)
		c.flushEpoch(1)
	})
}

func TestReachableVotersDivideTheCheckInQuota(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"quota":{"max_check_ins_per_second":30}}`)})
		expectBurst := func(expectedCount int) {
			time.Sleep(startupDuration)
			for range expectedCount {
				require.NoError(c, c.nodes[1].ShedCheckIn(c.taskName))
				c.prepareUpload(1, 0, 0)
			}
			c.expectCode(c.nodes[1].ShedCheckIn(c.taskName), api.CodeRateLimited)
			_, err := c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{})
			c.expectCode(err, api.CodeRateLimited)
		}
		expectBurst(10)
		c.stopNode(3)
		expectBurst(15)
	})
}

func TestSmallestCheckInQuotaAdmitsAnAskAndItsRefresh(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"quota":{"max_check_ins_per_second":0.5}}`)})
		// A linearizable read loads the setting.
		require.Value(c.getCoordinator(1).GetTask(c.ctx))
		request := api.CheckInRequest{ClientID: "device", TaskID: c.task.TaskID, Encoding: api.EncodingF32}
		for _, request.IsAsk = range []bool{true, false} {
			_, err := c.getCoordinator(1).CheckIn(c.ctx, request)
			require.NoError(c, err)
		}
		_, err := c.getCoordinator(1).CheckIn(c.ctx, request)
		c.expectCode(err, api.CodeRateLimited)
	})
}

func TestNewTaskHasAShareOfTheDisksAtOnce(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		emoji := c.selectTask("emoji")
		emoji.createTask("w")
		emoji.contributeUpdate(1, 0, 0)
	})
}
