package faulttest

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
	"github.com/acfl/acfl/internal/tools/verify"
)

// getDiskBytes adds the node's present reserve to machine.diskBytes, unless that is 0 for an unlimited disk.
func (p *process) getDiskBytes() int64 {
	diskBytes := p.machine.diskBytes.Load()
	if diskBytes == 0 || !p.isStarted.Load() {
		return 0
	}
	return diskBytes + p.node.Coordinator.Capacity.Reserve.GetPublicationBytes()
}

// holdPayloadSpace keeps payloadBytes of each disk for payloads, for duration. The
// other files grow throughout a short test, so each disk is resized every second.
func (c *cluster) holdPayloadSpace(t *testing.T, payloadBytes int64, duration time.Duration) {
	for range duration / time.Second {
		for _, m := range c.founders {
			otherBytes := storetest.CountFileBytes(m.disk, dataDirectory) - storetest.CountFileBytes(m.disk, dataDirectory+"/payloads")
			m.diskBytes.Store(otherBytes + payloadBytes)
			if epoch := m.process.Load().node.Coordinator.GetStatus().StalledEpoch; epoch != 0 && c.IsRunning(m.nodeID) {
				t.Errorf("node %d reports epoch %d as stalled", m.nodeID, epoch)
			}
		}
		time.Sleep(time.Second)
	}
}

// With 5 nodes a storage node stores half of each payload, and with 3 all of it. The disks suffice for the load only in the first case.
func TestSmallDisksServeSteadilyWithNodesDown(t *testing.T) {
	const rate, payloadBytes, windowSeconds = 30, 560 << 10, 5
	const window = windowSeconds * time.Second
	// A disk holds 64 whole payloads. The load sends every retry twice, and the copies stay for 2 and 4 s. So 50 updates fit in a window.
	const minAcknowledgedCount = 15
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 5, verify.Options{Seed: 2, Rate: rate, Duration: 7 * window})
		time.Sleep(time.Second) // The nodes derive their reserves from the new task.
		c.holdPayloadSpace(t, payloadBytes, window)
		lost := []uint64{c.injector.SelectLeader()[0], c.injector.SelectLeader()[0]%5 + 1}
		require.NoError(t, verify.ApplyToNodes(lost, c.Kill))
		c.holdPayloadSpace(t, payloadBytes, 4*window)
		require.NoError(t, verify.ApplyToNodes(lost, c.Restart))
		c.holdPayloadSpace(t, payloadBytes, 2*window)
		for _, m := range c.founders {
			m.diskBytes.Store(0)
		}
		var acknowledgedCounts, refusedCounts []int
		for seconds := range slices.Chunk(c.checkHistory(t).Seconds[:7*windowSeconds], windowSeconds) {
			var total verify.Period
			for _, second := range seconds {
				total.AcknowledgedCount += second.AcknowledgedCount
				total.RefusedCount += second.RefusedCount
			}
			acknowledgedCounts = append(acknowledgedCounts, total.AcknowledgedCount)
			refusedCounts = append(refusedCounts, total.RefusedCount)
		}
		t.Logf("in each %v: %v acknowledgments and %v refusals", window, acknowledgedCounts, refusedCounts)
		if slices.Min(acknowledgedCounts) < minAcknowledgedCount || refusedCounts[3] == 0 {
			t.Errorf("expected at least %d acknowledgments in every window, and refusals while the nodes are down", minAcknowledgedCount)
		}
	})
}
