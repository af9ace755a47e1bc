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
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const heldEpochInterval = time.Second

// runWithHeldUpdates has the updates of markers 0 and 1 held, in two groups, for longer than their stamps keep their payloads.
func runWithHeldUpdates(t *testing.T, test func(c *testCluster, groups [2]uint64)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		for id, options := range c.options {
			options.EpochInterval, options.StepBytes = heldEpochInterval, 1<<30
			c.options[id] = options
		}
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		// This step spends the initial credit.
		c.contributeUpdate(1, 0, 2)
		time.Sleep(2 * heldEpochInterval)
		groups := [2]uint64{c.contributeUpdate(1, 0, 0).Group, c.contributeUpdate(2, 1, 1).Group}
		time.Sleep((ledger.StampWindow + 5) * heldEpochInterval)
		c.expectHeldCounts(groups, 1, 1)
		test(c, groups)
	})
}

func (c *testCluster) expectHeldCounts(groups [2]uint64, expected ...uint64) {
	c.Helper()
	counts := map[uint64]uint64{}
	for _, group := range require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Groups {
		counts[group.ID] = group.HeldUpdateCount
	}
	require.True(c, counts[groups[0]] == expected[0] && counts[groups[1]] == expected[1],
		"groups %v hold %v updates, expected %v", groups, counts, expected)
}

func (c *testCluster) expectAppliedMarkers(groups [2]uint64) {
	c.Helper()
	c.expectHeldCounts(groups, 0, 0)
	for marker, group := range groups {
		require.True(c, c.readWorkingModel(group)[marker] > 0, "group %d lacks update %d", group, marker)
	}
}

func TestHeldUpdatesAreAppliedWithinFiveMinutes(t *testing.T) {
	runWithHeldUpdates(t, func(c *testCluster, groups [2]uint64) {
		time.Sleep(5 * time.Minute)
		c.expectAppliedMarkers(groups)
		time.Sleep(2 * heldEpochInterval)
		for id := range c.nodes {
			liveBytes := c.getCoordinator(id).Payloads.GetSpace().LiveBytes
			require.True(c, liveBytes == 0, "node %d keeps %d bytes of payloads", id, liveBytes)
		}
	})
}

// The rate decides how many of a group's clients are asked to evaluate.
func TestMeasuredRateCountsHeldUpdatesWhenTheyArrive(t *testing.T) {
	runWithHeldUpdates(t, func(c *testCluster, groups [2]uint64) {
		readRate := func() float64 {
			node := c.getCoordinator(1)
			return require.Value(node.Catalog.Load(c.ctx, require.Value(node.Ledger.ReadView(c.ctx)))).Groups[groups[1]].Check.UpdatesPerSecond
		}
		heldRate := readRate()
		c.flushEpoch(1)
		require.True(c, heldRate > 0 && readRate() <= heldRate,
			"the rate is %g while the update is held, and %g afterwards", heldRate, readRate())
	})
}

func TestFlushAppliesHeldUpdatesWithoutTheirIngress(t *testing.T) {
	runWithHeldUpdates(t, func(c *testCluster, groups [2]uint64) {
		c.stopNode(2)
		time.Sleep(10 * time.Second)
		c.flushEpoch(1)
		c.startNode(2)
		time.Sleep(10 * time.Second)
		c.expectAppliedMarkers(groups)
	})
}

// The disk of a restarted node can be an older image, so the held payloads must not depend on it for long.
func TestRestartAppliesHeldUpdates(t *testing.T) {
	runWithHeldUpdates(t, func(c *testCluster, groups [2]uint64) {
		c.stopNodes()
		c.startNodes()
		c.expectAppliedMarkers(groups)
	})
}

func TestBackupHasHeldUpdates(t *testing.T) {
	runWithHeldUpdates(t, func(c *testCluster, groups [2]uint64) {
		var backup bytes.Buffer
		require.NoError(c, c.getCoordinator(3).WriteBackup(c.ctx, &backup))
		require.Value(c.nodes[1].RestoreTask(c.ctx, "restored", &backup))
		time.Sleep(2 * time.Second)
		restored := c.selectTask("restored")
		restored.task = require.Value(restored.getCoordinator(1).GetTask(c.ctx))
		restored.expectAppliedMarkers(groups)
	})
}

// writeBackupUnderLoad uploads every marker from 3 on. The backup's flush takes several epochs, in which the uploads continue.
func (c *testCluster) writeBackupUnderLoad(backupMarker int) []byte {
	c.network.SetDelay(10*time.Millisecond, 10*time.Millisecond)
	var backup bytes.Buffer
	var writing sync.WaitGroup
	for marker := 3; marker < testParameterCount; marker++ {
		if c.contributeUpdate(1, marker%16, marker); marker == backupMarker {
			writing.Go(func() { require.NoError(c, c.getCoordinator(3).WriteBackup(c.ctx, &backup)) })
		}
	}
	writing.Wait()
	return backup.Bytes()
}

// sumWorkingModels has a positive value at the marker of each applied update.
func (c *testCluster) sumWorkingModels() []float32 {
	sum := make([]float32, testParameterCount)
	for _, group := range require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Groups {
		tensor.Axpy(1, c.readWorkingModel(group.ID), sum)
	}
	return sum
}

func TestBackupUnderLoadHasTheUpdatesOfExactlyItsClients(t *testing.T) {
	var omittedCount uint64
	for backupMarker := 13; backupMarker < 18; backupMarker++ {
		runWithHeldUpdates(t, func(c *testCluster, _ [2]uint64) {
			backup := c.writeBackupUnderLoad(backupMarker)
			event := require.Value(c.tryReplace(backup, nil))
			restored := c.replaceFromBackup(backup)
			sum, absentCount := restored.sumWorkingModels(), 0
			omittedCount += restored.getCoordinator(1).GetStatus().DiscardedUpdateCount
			for marker, value := range sum {
				_, err := restored.getCoordinator(1).GetLatestReceipt(c.ctx, fmt.Sprint("client", marker))
				require.True(c, (err == nil) == (value > 0),
					"update %d has the weight %g, and its receipt the error %v", marker, value, err)
				require.True(c, value > 0 || marker > backupMarker, "the backup lacks the earlier update %d", marker)
				if value == 0 {
					absentCount++
					receipt := restored.contributeUpdate(1, marker%16, marker)
					require.True(c, !receipt.Duplicate, "the resend of the absent update %d counts as a duplicate", marker)
				}
			}
			restored.flushEpoch(1)
			resentSum := restored.sumWorkingModels()
			require.True(c, slices.Min(resentSum) > 0, "after the resends, the restored task has the updates %v", resentSum)

			expectedText := fmt.Appendf(nil, `"removed_update_count":%d}`, absentCount)
			require.True(c, bytes.HasSuffix(event.Evidence, expectedText),
				"the original's evidence is %s, expected %s", event.Evidence, expectedText)
			restored.replaceTask(backup, absentCount)
		})
	}
	require.True(t, omittedCount > 0, "no backup omits an update of its epochs")
}

func TestErasureAppliesOnlyTheHeldUpdatesOfItsClientsGroup(t *testing.T) {
	runWithHeldUpdates(t, func(c *testCluster, groups [2]uint64) {
		require.NoError(c, c.getCoordinator(3).EraseClient(c.ctx, "client0"))
		c.expectHeldCounts(groups, 0, 1)
	})
}

func TestOperationFollowsTheHeldUpdatesOfItsGroups(t *testing.T) {
	runWithHeldUpdates(t, func(c *testCluster, groups [2]uint64) {
		c.applyOperation(api.Operation{Type: api.EventRename, Group: groups[0], Name: "first"})
		c.expectHeldCounts(groups, 1, 1)
		c.applyOperation(api.Operation{Type: api.EventPin, Group: groups[1]})
		c.expectHeldCounts(groups, 1, 0)
	})
}
