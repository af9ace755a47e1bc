package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

// No buffer can be removed without the stopped voter, so no epoch needs to read one.
func TestMarkedBuffersDoNotSlowEpochsWhileVoterIsDown(t *testing.T) {
	const minGroupCount, seedCount, oneWayDelay = 16, 128, 30 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		for id, options := range c.options {
			options.Grouping.InitialSeeds = seedCount
			c.options[id] = options
		}
		c.formatNodes()
		c.startNodes()
		c.createTask("w")
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		groups := map[uint64]bool{}
		for community := range testParameterCount {
			groups[c.contributeUpdate(1, community, community).Group] = true
		}
		require.True(c, len(groups) >= minGroupCount, "%d groups have an update, expected at least %d", len(groups), minGroupCount)
		c.flushEpoch(1)
		c.stopNode(3)
		time.Sleep(startupDuration)
		c.network.SetDelay(oneWayDelay, oneWayDelay)
		measureFlush := func() time.Duration {
			time.Sleep(time.Second)
			start := time.Now()
			c.flushEpoch(1)
			return time.Since(start)
		}
		baseline := measureFlush()
		for group := range groups {
			c.deleteGroupBuffer(group)
		}
		c.applyOperation(api.Operation{Type: api.EventDiscard, Version: c.getCoordinator(1).Ledger.GetView().Catalog.Version + 1})
		c.flushEpoch(1)
		duration := measureFlush()
		require.True(t, duration < 2*baseline, "a flush takes %v with %d marked buffers, and %v with none", duration, len(groups), baseline)
	})
}
