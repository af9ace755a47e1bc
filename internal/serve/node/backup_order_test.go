package node

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestConcurrentPrivateBackupsHaveDistinctBudgetShares(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{ClipNorm: 1}, func(c *testCluster) {
		c.contributeUpdate(1, 0, 0)
		c.network.SetDelay(5*time.Millisecond, 5*time.Millisecond)
		var numbers []uint64
		for range 3 {
			c.flushEpoch(1)
			var backups [2]bytes.Buffer
			var writing sync.WaitGroup
			for index := range backups {
				writing.Go(func() { require.NoError(c, c.getCoordinator(uint64(index+1)).WriteBackup(c.ctx, &backups[index])) })
			}
			writing.Wait()
			for _, backup := range backups {
				seed := require.Value(grouping.UnmarshalSeed(1, decodeBackup(backup.Bytes()).group.State, nil))
				numbers = append(numbers, seed.GetState().Aggregator.OpenBackups.Noises[0].Number)
			}
		}
		slices.Sort(numbers)
		require.True(c, slices.Equal(numbers, []uint64{1, 2, 3, 4, 5, 6}), "the backups have the numbers %v", numbers)
	})
}

func TestUnblockByALateClockOutlastsARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNode(2, func(options *Options) { options.Now = func() time.Time { return time.Now().Add(time.Hour) } })
		c.formatNodes()
		c.startNodes()
		named := c.addNamedTask("emoji")
		request := named.prepareUpload(1, 0, 0)
		require.NoError(c, c.nodes[2].SetClientBlocked(c.ctx, request.ClientID, true))
		named.unblockAndRestore(request.ClientID, named.writeBackupBytes())
		require.NoError(c, named.serveUpload(1, request))
	})
}

// The block and the unblock of release 0.3.0 leave the live record as if the client had never been blocked.
func TestBlockWithoutTimeReturnsOnlyFromAnotherCluster(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		// The restore of an old format gives a task without an origin, as an earlier release has created it.
		legacyBackup, foreign := removeBlockTimes(c, c.writeBackupBytes()), startCluster(c.T)
		c = startCluster(c.T)
		require.Value(c.getCoordinator(1).Restore(c.ctx, bytes.NewReader(legacyBackup)))
		c.task = require.Value(c.getCoordinator(1).GetTask(c.ctx))
		foreign.createTask("w")
		for index, source := range []*testCluster{c, foreign} {
			for marker := range 10 {
				source.contributeUpdate(1, 0, 10*index+marker)
			}
			b := decodeBackup(source.writeBackupBytes())
			for _, entry := range b.entries.Clients {
				entry.Client.Blocked = true
			}
			backup := removeBlockTimes(c, b.encodeRecords().Bytes())
			for _, name := range []string{"copy", api.DefaultTaskName} {
				require.Value(c.nodes[1].ReplaceTask(c.ctx, name, bytes.NewReader(backup)))
				status := require.Value(c.selectTask(name).getCoordinator(1).GetClientStatus(c.ctx, fmt.Sprint("client", 10*index)))
				require.True(c, status.Blocked == (source == foreign), "backup %d in task %s: Blocked is %t", index, name, status.Blocked)
			}
			require.NoError(c, c.nodes[1].DeleteTask(c.ctx, "copy"))
		}
	})
}

func TestReplaceKeepsTheWindowsThatADeletedTaskHasSpent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t).selectTask("private")
		createTask := func() {
			var err error
			c.task, _, err = c.nodes[1].CreateTask(c.ctx, c.taskName, encodePrivateTask(testParameterCount, &api.PrivacyOptions{ClipNorm: 1}))
			require.NoError(c, err)
		}
		createTask()
		backup := c.writeBackupBytes()
		c.closeWindows(10)
		spentWindow := c.getCoordinator(1).Ledger.GetView().GetOpenWindow()
		require.NoError(c, c.nodes[1].DeleteTask(c.ctx, c.taskName))
		createTask()
		require.Value(c.nodes[1].ReplaceTask(c.ctx, c.taskName, bytes.NewReader(backup)))
		window := c.getCoordinator(1).Ledger.GetView().GetOpenWindow()
		require.True(c, window >= spentWindow, "the task is in window %d, but its backup's origin has reached %d", window, spentWindow)
	})
}
