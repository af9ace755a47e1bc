package node

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/epoch/capacity"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

// getPlan returns the plan of the selected task on node 1, and its number of groups.
func (c *testCluster) getPlan() (_ capacity.Plan, groupCount int) {
	coordinator := c.getCoordinator(1)
	state := require.Value(coordinator.Catalog.Load(c.ctx, require.Value(coordinator.Ledger.ReadView(c.ctx))))
	return coordinator.Capacity.LoadPlan(c.ctx, state), len(state.Groups)
}

// setPlannedBytes resizes the disks so that the selected task has diskBytes.
func (c *smallDiskCluster) setPlannedBytes(task *testCluster, diskBytes int64) {
	const probeBytes = 4 << 30
	for id := range c.nodes {
		c.setFreeBytes(id, probeBytes)
	}
	plan, _ := task.getPlan()
	for id := range c.nodes {
		c.setFreeBytes(id, probeBytes+diskBytes-plan.DiskBytes)
	}
}

func (c *testCluster) tryCreateDenseTask(parameterCount int) (err error) {
	spec := client.TaskSpec{
		Parameters: client.Parameters{"w": make([]float32, parameterCount)}, Options: api.TaskOptions{SignatureSize: testSignatureSize},
	}
	c.task, _, err = c.nodes[1].CreateTask(c.ctx, c.taskName, require.Value(client.EncodeTask(spec)))
	return err
}

// A creation or a restore is either refused with its cause, or gives a task within its plan. Every task keeps accepting updates.
func TestClusterCreatesOnlyTasksThatItCanCarry(t *testing.T) {
	runRandomSchedules(t, func(t *testing.T, random *rand.Rand) {
		runWithSmallDisks(t, func(c *smallDiskCluster) {
			for id := range c.nodes {
				c.setFreeBytes(id, c.getCoordinator(id).Capacity.Reserve.GetLedgerBytes()+30<<20+random.Int64N(30<<20))
			}
			var backup bytes.Buffer
			tasks, parameterCounts := []*testCluster{c.testCluster}, []int{testParameterCount}
			for index := 0; ; index++ {
				task, parameterCount := c.selectTask(fmt.Sprint("task", index)), 10_000+random.IntN(20_000)
				var err error
				if index > 0 && random.IntN(2) == 0 {
					parameterCount = parameterCounts[1]
					if _, err = c.nodes[1].RestoreTask(c.ctx, task.taskName, bytes.NewReader(backup.Bytes())); err == nil {
						task.task = require.Value(task.getCoordinator(1).GetTask(c.ctx))
					}
				} else if err = task.tryCreateDenseTask(parameterCount); index == 0 {
					require.NoError(c, err)
					require.NoError(c, task.getCoordinator(1).WriteBackup(c.ctx, &backup))
				}
				if err != nil {
					c.expectCode(err, api.CodeOperationRejected)
					require.ErrorContains(c, err, capacity.ErrDiskTooSmall.Error())
					break
				}
				time.Sleep(2 * time.Second)
				tasks, parameterCounts = append(tasks, task), append(parameterCounts, parameterCount)
			}
			time.Sleep(2 * time.Second)
			for index, task := range tasks {
				for marker := range 12 {
					task.contributeDenseUpdate(marker, parameterCounts[index])
				}
				task.flushEpoch(1)
			}
		})
	})
}

func TestNewTaskStartsWithTheSeedsThatFit(t *testing.T) {
	const parameterCount = 100_000
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		// The reserve of the configured 8 seeds alone takes over 40 MiB, and their history more than that again.
		for id := range c.nodes {
			c.setFreeBytes(id, c.getCoordinator(id).Capacity.Reserve.GetLedgerBytes()+40<<20)
		}
		large := c.selectTask("large")
		require.NoError(c, large.tryCreateDenseTask(parameterCount))
		time.Sleep(2 * time.Second)
		large.contributeDenseUpdate(0, parameterCount)
		large.flushEpoch(1)
		status, settings := large.getCoordinator(1).GetStatus(), require.Value(large.getCoordinator(1).GetSettings(c.ctx))
		require.True(c, status.GroupCount < 8 && status.DiskGroupLimit != nil,
			"the task has %d groups and the limit %v", status.GroupCount, status.DiskGroupLimit)
		require.True(c, bytes.Contains(settings.Grouping, fmt.Appendf(nil, `"initial_seeds":%d,`, status.GroupCount)),
			"the settings are %s", settings.Grouping)
	})
}

func TestNoSplitExceedsTheDisks(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		c.nodes[1].options.Grouping.InitialSeeds = 1
		task := c.selectTask("mixed")
		task.createTask("w")
		plan, _ := task.getPlan()
		c.setPlannedBytes(task, plan.CountNodeBytes(1))
		reviewSample := func(clientPrefix string) {
			task.contributeSample(clientPrefix)
			task.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":false}`)})
			task.flushEpoch(1)
		}
		reviewSample("first")
		_, err := task.getCoordinator(1).Operate(c.ctx, api.Operation{Type: api.EventSplit, Group: 1})
		require.ErrorContains(c, err, capacity.ErrDiskTooSmall.Error())
		_, groupCount := task.getPlan()
		require.True(c, groupCount == 1, "the reviewer has made %d groups, expected 1", groupCount)

		for id := range c.nodes {
			c.setFreeBytes(id, 4<<30)
		}
		reviewSample("second")
		_, groupCount = task.getPlan()
		require.True(c, groupCount == 2, "the reviewer has made %d groups on larger disks, expected 2", groupCount)
	})
}

// boundEpochBytes returns the engine's bound for an epoch that steps as many of groupCount groups as it may.
func boundEpochBytes(state *catalog.State, groupCount int) int64 {
	footprint := state.GetFootprint()
	return footprint.BoundEpochBytes(groupCount, footprint.CountMaxSteps(groupCount))
}

// createTaskBeyondPlan returns a task whose groups need more than all of the disks, as an earlier release could grow one.
// Its reserve for an update in every group exceeds the free space.
func (c *smallDiskCluster) createTaskBeyondPlan(parameterCount, groupCount int) *testCluster {
	c.nodes[1].options.Grouping.InitialSeeds = groupCount
	large := c.selectTask("large")
	require.NoError(c, large.tryCreateDenseTask(parameterCount))
	large.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
	fullBytes := 2 * boundEpochBytes(large.getCoordinator(1).Catalog.GetLoaded(), groupCount)
	for id := range c.nodes {
		c.setFreeBytes(id, c.getCoordinator(id).Capacity.Reserve.GetLedgerBytes()+fullBytes*9/10)
	}
	return large
}

func TestTaskWithTooManyGroupsAcceptsUpdatesAndShrinks(t *testing.T) {
	const parameterCount, groupCount = 100_000, 200
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		large := c.createTaskBeyondPlan(parameterCount, groupCount)
		large.contributeDenseUpdate(0, parameterCount)
		large.flushEpoch(1)
		status := large.getCoordinator(1).GetStatus()
		require.True(c, status.DiskGroupLimit != nil && *status.DiskGroupLimit < groupCount,
			"the status has the limit %v", status.DiskGroupLimit)
		require.True(c, status.GroupCount == groupCount, "the paused reviewer has left %d groups", status.GroupCount)

		large.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":false}`)})
		for previousCount := 0; previousCount != status.GroupCount; {
			large.flushEpoch(1)
			time.Sleep(2 * time.Second)
			large.flushEpoch(1)
			previousCount, status = status.GroupCount, large.getCoordinator(1).GetStatus()
		}
		coordinator := large.getCoordinator(1)
		// The reserve for an update in every group of both tasks. The payloads' shares are of what that leaves.
		reservedBytes, availableBytes := coordinator.Capacity.Reserve.GetLedgerBytes(), coordinator.Payloads.GetSpace().AvailableBytes
		for _, state := range []*catalog.State{coordinator.Catalog.GetLoaded(), c.getCoordinator(1).Catalog.GetLoaded()} {
			reservedBytes += 2 * boundEpochBytes(state, len(state.Groups))
		}
		require.True(c, reservedBytes < availableBytes, "%d groups need a reserve of %d bytes, and %d are free",
			status.GroupCount, reservedBytes, availableBytes)
		require.True(c, status.GroupCount > *status.DiskGroupLimit, "%d groups remain, although they had room", status.GroupCount)
		// The reports of the disks lag by a few epochs, each of which retires one group. Payloads get a quarter of the space.
		excessCount := status.GroupCount + 2*ledger.RetainedVersionCount
		excessBytes := 2 * boundEpochBytes(coordinator.Catalog.GetLoaded(), excessCount)
		require.True(c, excessBytes > (availableBytes-coordinator.Capacity.Reserve.GetLedgerBytes())*3/4,
			"%d groups remain, although %d had room", status.GroupCount, excessCount)
		require.True(c, status.AppliedUpdateCount == 1, "%d updates are applied, expected 1", status.AppliedUpdateCount)
	})
}

func TestDiskThatAnotherProgramFillsRemovesNoGroup(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		const otherFileBytes = 16 << 20
		for id, options := range c.options {
			file := require.Value(options.FS.Create("/other", vfs.WriteCategoryUnspecified))
			require.Value(file.Write(make([]byte, otherFileBytes)))
			require.NoError(c, file.Close())
			c.setFreeBytes(id, c.getCoordinator(id).Capacity.Reserve.GetLedgerBytes()+64<<10)
		}
		expectedCount := c.getCoordinator(1).GetStatus().GroupCount
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":false}`)})
		for range 4 {
			c.flushEpoch(1)
		}
		status := c.getCoordinator(1).GetStatus()
		require.True(c, status.GroupCount == expectedCount && *status.DiskGroupLimit < expectedCount,
			"%d of %d groups remain", status.GroupCount, expectedCount)
	})
}

// The disks carry the 8 configured seeds without working models.
func TestNewTaskWithAuditStartsWithTheSeedsThatFit(t *testing.T) {
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		plain, task := c.selectTask("plain"), c.selectTask("audited")
		require.NoError(c, plain.tryCreateDenseTask(1<<18))
		plainPlan, _ := plain.getPlan()
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, plain.taskName))
		time.Sleep(startupDuration)
		c.setPlannedBytes(c.testCluster, plainPlan.CountNodeBytes(8)+8<<20)
		spec := client.TaskSpec{
			Parameters: client.Parameters{"w": make([]float32, 1<<18)}, Options: api.TaskOptions{SignatureSize: testSignatureSize},
		}
		_, _, err := c.nodes[1].CreateTask(c.ctx, task.taskName, require.Value(client.EncodeTask(spec)), api.WithAudit)
		require.NoError(c, err)
		time.Sleep(startupDuration)
		plan, groupCount := task.getPlan()
		require.NoError(c, plan.CheckGroupCount(groupCount))
	})
}

// The limit varies with the nodes' reports, and the checkpoints of folds raise a task's plan. So a running task can be a little above it.
func TestTaskSlightlyAboveItsPlanIsRestoredOnTheSameDisks(t *testing.T) {
	const parameterCount = 100_000
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		task := c.selectTask("large")
		require.NoError(c, task.tryCreateDenseTask(parameterCount))
		plan, groupCount := task.getPlan()
		c.setPlannedBytes(task, plan.CountNodeBytes(groupCount)*9/10)
		backup := task.writeBackupBytes()
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, task.taskName))
		time.Sleep(time.Minute)
		require.Value(c.nodes[1].RestoreTask(c.ctx, task.taskName, bytes.NewReader(backup)))
		time.Sleep(2 * time.Second)
		for marker := range 12 {
			task.contributeDenseUpdate(marker, parameterCount)
		}
		task.flushEpoch(1)
	})
}

// prepareCompetingTasks returns a backup, on disks that carry its task once.
func (c *smallDiskCluster) prepareCompetingTasks(parameterCount int) (backup []byte) {
	task := c.selectTask("original")
	require.NoError(c, task.tryCreateDenseTask(parameterCount))
	plan, groupCount := task.getPlan()
	c.setPlannedBytes(task, plan.CountNodeBytes(groupCount)*11/10)
	backup = task.writeBackupBytes()
	require.NoError(c, c.nodes[1].DeleteTask(c.ctx, task.taskName))
	time.Sleep(time.Minute)
	return backup
}

func TestRestoreIsPlannedBesideATaskThatWasCreatedMeanwhile(t *testing.T) {
	const parameterCount = 100_000
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		backup := c.prepareCompetingTasks(parameterCount)
		createTask := readerFunc(func([]byte) (int, error) {
			require.NoError(c, c.selectTask("created").tryCreateDenseTask(parameterCount))
			time.Sleep(2 * time.Second)
			return 0, io.EOF
		})
		_, err := c.nodes[1].RestoreTask(c.ctx, "restored", io.MultiReader(bytes.NewReader(backup[:100]), createTask, bytes.NewReader(backup[100:])))
		require.ErrorContains(c, err, capacity.ErrDiskTooSmall.Error())
	})
}

func TestSimultaneousCreationsShareTheDisks(t *testing.T) {
	const parameterCount = 100_000
	runWithSmallDisks(t, func(c *smallDiskCluster) {
		c.prepareCompetingTasks(parameterCount)
		blockBlobs := func(isBlocked bool) {
			for id := range c.nodes {
				c.areBlobsBlocked[id].Store(isBlocked)
			}
		}
		blockBlobs(true)
		var creations sync.WaitGroup
		tasks, errs := []*testCluster{c.selectTask("first"), c.selectTask("second")}, make([]error, 2)
		for index, task := range tasks {
			creations.Go(func() { errs[index] = task.tryCreateDenseTask(parameterCount) })
			time.Sleep(time.Second)
		}
		blockBlobs(false)
		creations.Wait()
		time.Sleep(3 * time.Second)
		var planErr error
		for index, task := range tasks {
			if errs[index] == nil {
				plan, groupCount := task.getPlan()
				planErr = errors.Join(planErr, plan.CheckGroupCount(groupCount))
			}
		}
		require.NoError(xfail.Mark(c.T), planErr)
	})
}
