package node

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/serve/server"
	"github.com/acfl/acfl/internal/testutil/require"
)

// selectTask returns the same nodes, with methods that call another task.
func (c *testCluster) selectTask(name string) *testCluster {
	selected := *c
	selected.taskName = name
	return &selected
}

// addNamedTask creates a task with the same model as the default one.
func (c *testCluster) addNamedTask(name string) *testCluster {
	named := c.selectTask(name)
	named.createTask("w")
	named.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
	time.Sleep(2 * time.Second)
	return named
}

// serveUpload takes the steps of the HTTP server.
func (c *testCluster) serveUpload(nodeID uint64, request api.UploadRequest) error {
	return c.nodes[nodeID].UseTask(c.ctx, c.taskName, func(ctx context.Context, coordinator server.Coordinator) error {
		_, err := coordinator.AdmitUpload(ctx, request.ClientID, request.Sequence)
		if err == nil {
			_, err = coordinator.Upload(ctx, request)
		}
		return err
	})
}

// expectMarkers checks that the working model of group holds exactly the updates with those markers.
func (c *testCluster) expectMarkers(nodeID, group uint64, expected ...int) {
	c.Helper()
	c.flushEpoch(nodeID)
	var markers []int
	for marker, value := range c.decodeModel(c.getCoordinator(nodeID).GetWorkingModel(c.ctx, group)) {
		if value != 0 {
			markers = append(markers, marker)
		}
	}
	if !slices.Equal(markers, expected) {
		c.Errorf("task %q has the markers %v, expected %v", c.taskName, markers, expected)
	}
}

// expectTaskDirectories checks the directories of named tasks on every node.
func (c *testCluster) expectTaskDirectories(expected ...string) {
	c.Helper()
	time.Sleep(startupDuration)
	for id, options := range c.options {
		if names := require.Value(options.FS.List(options.getPath(tasksDirectory))); !slices.Equal(slices.Sorted(slices.Values(names)), expected) {
			c.Errorf("node %d has the task directories %q, expected %q", id, names, expected)
		}
	}
}

func TestTasksWithTheSameModelShareNoUpdateTicketOrSetting(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		tasks := []*testCluster{c, c.addNamedTask("a"), c.addNamedTask("b")}
		tasks[1].applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"quota":{"max_updates_per_second":50}}`)})
		for index, task := range tasks {
			request := task.prepareUpload(1, 0, 0)
			c.expectCode(tasks[(index+1)%len(tasks)].serveUpload(2, api.UploadRequest{
				ClientID: request.ClientID, Sequence: 2, Ticket: request.Ticket, ExampleCount: 1, Body: request.Body,
			}), api.CodeInvalidTicket)
			if task.sendUpload(1, request).Duplicate {
				c.Errorf("task %q took the update of another task for its own", task.taskName)
			}
			task.expectMarkers(2, task.contributeUpdate(3, 0, 1+index).Group, 0, 1+index)
			if quota := require.Value(task.getCoordinator(3).GetSettings(c.ctx)).Quota; (quota.MaxUpdatesPerSecond == 50) != (index == 1) {
				c.Errorf("task %q has the quota %v", task.taskName, quota)
			}
		}
	})
}

func TestDeletionUnderLoadReachesANodeThatWasDown(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		emoji, group := c.addNamedTask("emoji"), c.contributeUpdate(3, 0, 5).Group
		outdated := emoji.prepareUpload(3, 0, 0)
		emoji.contributeUpdate(3, 0, 1)
		c.stopNode(3)
		time.Sleep(startupDuration)
		c.network.SetDelay(time.Millisecond, 5*time.Millisecond)
		var load sync.WaitGroup
		repeatUntilDeleted := func(send func() error) {
			load.Go(func() {
				err := send()
				for err == nil {
					err = send()
				}
				// The caller repeats a request that has no verdict.
				for !isRefusal(err) {
					err = send()
				}
				if !client.HasCode(err, api.CodeTaskNotFound) {
					c.Errorf("a request ended with %v, expected %s", err, api.CodeTaskNotFound)
				}
			})
		}
		for marker := 2; marker < 10; marker++ {
			request := emoji.prepareUpload(1, 0, marker)
			repeatUntilDeleted(func() error {
				request.Sequence++
				return emoji.serveUpload(uint64(1+marker%2), request)
			})
		}
		repeatUntilDeleted(func() error {
			return c.nodes[2].UseTask(c.ctx, "emoji", func(ctx context.Context, coordinator server.Coordinator) error {
				return coordinator.WriteIncrementalBackup(ctx, nil, &bytes.Buffer{})
			})
		})
		time.Sleep(time.Second)
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, "emoji"))
		deletionTime := time.Now()
		if load.Wait(); time.Since(deletionTime) > time.Second {
			c.Errorf("the requests ended %v of simulated time after the deletion", time.Since(deletionTime))
		}

		emoji = c.addNamedTask("emoji")
		c.startNode(3)
		c.expectTaskDirectories("2-emoji")
		c.expectCode(emoji.serveUpload(3, outdated), api.CodeInvalidTicket)
		emoji.expectMarkers(3, emoji.contributeUpdate(3, 0, 2).Group, 2)
		c.expectMarkers(3, group, 5)
	})
}

// Each disk is lost in turn, so the update survives only if rejoining publishes it and fetches the task's blobs.
func TestNamedTaskSurvivesTheLossOfEveryDisk(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		emoji := c.addNamedTask("emoji")
		group := emoji.contributeUpdate(1, 0, 0).Group
		for id, options := range c.options {
			c.stopNode(id)
			require.NoError(c, options.FS.RemoveAll(options.DataDirectory))
			c.startNode(id)
			time.Sleep(startupDuration)
		}
		emoji.expectMarkers(1, group, 0)
	})
}

func TestLostLedgerKeepsTheFilesOfATaskThatIsNotDeleted(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.addNamedTask("kept")
		c.addNamedTask("deleted")
		c.stopNode(3)
		time.Sleep(startupDuration)
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, "deleted"))
		c.stopNodes()
		options := c.options[3]
		require.NoError(c, options.FS.RemoveAll(options.getPath(ledgerDirectory)))
		c.startNode(3)
		time.Sleep(startupDuration)
		if stored := require.Value(options.listStoredTasks()); len(stored) != 2 {
			c.Fatalf("a node with an empty ledger has kept the tasks %v, expected both", stored)
		}
		c.startNode(1)
		c.startNode(2)
		c.expectTaskDirectories("1-kept")
	})
}

func TestNamedTaskSurvivesTheReplacementOfEveryMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		emoji := c.addNamedTask("emoji")
		group := emoji.contributeUpdate(1, 0, 0).Group
		for id := uint64(4); id <= 5; id++ {
			options, host := c.options[id-1], fmt.Sprint("host", id)
			options.NodeID, options.PeerListenAddress, options.Peers = id, host+":1", maps.Clone(options.Peers)
			options.FS, options.Network, options.Peers[id] = vfs.NewMem(), c.network.GetHost(host), host+":1"
			c.options[id] = options
			c.startNode(id)
			require.NoError(c, c.getCoordinator(1).AddMember(c.ctx, api.Member{NodeID: id, PeerAddress: host + ":1"}))
		}
		for id := uint64(1); id <= testNodeCount; id++ {
			time.Sleep(startupDuration)
			require.NoError(c, c.getCoordinator(4).RemoveMember(c.ctx, id))
			c.stopNode(id)
		}
		time.Sleep(startupDuration)
		emoji.contributeUpdate(4, 0, 1)
		emoji.expectMarkers(4, group, 0, 1)
	})
}

func TestDrainCoversEveryTask(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		emoji := c.addNamedTask("emoji")
		emoji.contributeUpdate(1, 0, 0)
		require.NoError(c, c.nodes[1].Drain(c.ctx))
		c.expectCode(emoji.serveUpload(1, emoji.prepareUpload(2, 0, 1)), api.CodeUnavailable)
		if status := emoji.getCoordinator(1).GetStatus(); status.AppliedUpdateCount != 1 {
			c.Errorf("status is %+v, expected 1 applied update", status)
		}
	})
}

func TestBackupIsRestoredUnderAnyName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		original := c.addNamedTask("original")
		group, unsent := original.contributeUpdate(1, 0, 0).Group, original.prepareUpload(1, 0, 1)
		var file bytes.Buffer
		require.NoError(c, original.getCoordinator(2).WriteBackup(c.ctx, &file))
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, "original"))
		_, err := c.nodes[1].RestoreTask(c.ctx, "truncated", bytes.NewReader(file.Bytes()[:file.Len()-1]))
		c.expectCode(err, api.CodeMalformedBody)
		for _, name := range []string{"copy", api.DefaultTaskName, "original"} {
			require.Value(c.nodes[1].RestoreTask(c.ctx, name, bytes.NewReader(file.Bytes())))
			if restored := original.selectTask(name); name == "original" {
				require.NoError(c, restored.serveUpload(2, unsent))
				restored.expectMarkers(2, group, 0, 1)
			} else {
				c.expectCode(restored.serveUpload(2, unsent), api.CodeInvalidTicket)
				restored.expectMarkers(2, group, 0)
			}
		}
		c.expectTaskDirectories("3-copy", "4-original")
	})
}

func TestConcurrentCreationsStopAtTheLimit(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		body := require.Value(client.EncodeTask(client.TaskSpec{
			Parameters: client.Parameters{"w": {0}}, Options: api.TaskOptions{SignatureSize: 1},
		}))
		errs := make([]error, ledger.MaxTaskCount)
		var creations sync.WaitGroup
		for index := range errs {
			creations.Go(func() {
				_, _, errs[index] = c.nodes[uint64(1+index%testNodeCount)].CreateTask(c.ctx, fmt.Sprint("task", index), body)
			})
		}
		creations.Wait()
		if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) != 1 {
			c.Fatalf("the creations failed with %v, expected one refusal", errs)
		}
		c.expectCode(errs[0], api.CodeOperationRejected)
		require.ErrorContains(c, errs[0], fmt.Sprintf("limit of %d tasks", ledger.MaxTaskCount))
		last := require.Value(c.nodes[2].ListTasks(c.ctx)).Tasks[ledger.MaxTaskCount-1]
		if repeated, isNew, err := c.nodes[3].CreateTask(c.ctx, last.Name, body); err != nil || isNew || repeated.TaskID != last.TaskID {
			c.Errorf("a repeated creation returned ID %s, isNew %t and error %v, expected ID %s", repeated.TaskID, isNew, err, last.TaskID)
		}
	})
}

func TestBlockAndErasureReachEveryTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		earlier := c.addNamedTask("earlier")
		request := earlier.prepareUpload(1, 0, 0)
		require.NoError(c, c.nodes[2].SetClientBlocked(c.ctx, request.ClientID, true))
		c.expectCode(earlier.serveUpload(3, request), api.CodeClientBlocked)
		c.createTask("w")
		tasks := []*testCluster{earlier, c, c.addNamedTask("later")}
		for _, task := range tasks {
			_, err := task.getCoordinator(3).CheckIn(c.ctx, api.CheckInRequest{
				ClientID: request.ClientID, TaskID: task.task.TaskID, Encoding: api.EncodingF32,
			})
			c.expectCode(err, api.CodeClientBlocked)
		}
		require.NoError(c, c.nodes[1].SetClientBlocked(c.ctx, request.ClientID, false))
		for _, task := range tasks {
			task.contributeUpdate(1, 0, 0)
		}
		require.NoError(c, c.nodes[3].EraseClient(c.ctx, request.ClientID))
		for _, task := range require.Value(c.nodes[2].ListTasks(c.ctx)).Tasks {
			if task.AcceptedUpdateCount != 1 || task.ClientCount != 0 {
				c.Errorf("after the erasure a task is %+v, expected 1 update and no client", task)
			}
		}
	})
}

func TestTaskRunsAlthoughTheLeaderCannotOpenIt(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		// Node 1 receives the creation, so another node must lead.
		require.NoError(c, c.nodes[1].ledger.Replica.TransferLeadership(c.ctx))
		time.Sleep(time.Second)
		leader := c.getCoordinator(1).GetStatus().LeaderID
		options := c.options[leader]
		blockingFile := require.Value(options.FS.Create(options.getPath(tasksDirectory), vfs.WriteCategoryUnspecified))
		require.NoError(c, blockingFile.Close())
		emoji := c.addNamedTask("emoji")
		request := emoji.prepareUpload(1, 0, 0)
		c.expectCode(emoji.serveUpload(leader, request), api.CodeUnavailable)
		require.NoError(c, options.FS.Remove(options.getPath(tasksDirectory)))
		require.NoError(c, emoji.serveUpload(leader, request))
	})
}
