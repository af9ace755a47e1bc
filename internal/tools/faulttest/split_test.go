package faulttest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/verify"
)

// A child's copy of its parent's buffer shows only if the child releases no later than the parent. Under a steady load
// the parent, whose buffer is partly full, is usually first. Here one burst of updates makes both release in one epoch.
func TestSplitOfGroupWithBufferedUpdates(t *testing.T) {
	const expectedSplitCount, burstUpdateCount, maxAttemptCount = 3, 80, 100
	runWithEachSeed(t, func(t *testing.T, seed uint64, nodeCount int) {
		c := startCluster(t, nodeCount, verify.Options{Seed: seed, Rate: 0.01, Duration: time.Hour})
		sendUpdates := func(count int) {
			var senders sync.WaitGroup
			for range count {
				random := rand.New(rand.NewPCG(c.injector.Random.Uint64(), 0))
				senders.Go(func() { c.run.SendUpdate(random) })
			}
			senders.Wait()
			// The updates are then published, and that version is observed.
			time.Sleep(2 * config.DefaultEpochInterval)
		}
		for range 3 {
			sendUpdates(burstUpdateCount)
		}
		splitCount := 0
		for attempt := 0; attempt < maxAttemptCount && splitCount < expectedSplitCount; attempt++ {
			sendUpdates(12)
			operation := c.run.ChooseOperation()
			parent, err := cmp.Or(operation.Successor, operation.Group), c.run.Operate(t.Context(), operation)
			// Without an immediate split, the reviewer would undo the merge first.
			if err == nil && operation.Type == api.EventMerge {
				err = c.run.Operate(t.Context(), api.Operation{Type: api.EventSplit, Group: parent})
			}
			groups := require.Value(c.admin.ListGroups(t.Context())).Groups
			if err != nil || !slices.ContainsFunc(groups, func(group api.Group) bool { return group.ID == parent && group.UnreleasedUpdateCount > 0 }) {
				t.Logf("attempt %d split no buffer of group %d; error: %v", attempt, parent, err)
				continue
			}
			splitCount++
			sendUpdates(0)
			sendUpdates(burstUpdateCount)
		}
		if c.checkHistory(t); splitCount < expectedSplitCount {
			t.Errorf("%d groups with buffered updates were split, expected %d", splitCount, expectedSplitCount)
		}
	})
}
