package faulttest

import (
	"cmp"
	"encoding/json"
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
	const expectedSplitCount, minPassedTrialCount, burstUpdateCount, maxAttemptCount = 3, 6, 80, 100
	runWithEachSeed(t, func(t *testing.T, seed uint64, nodeCount int) {
		c := startCluster(t, nodeCount, verify.Options{Seed: seed, Rate: 0.01, Duration: time.Hour})
		sendBurst := func(count int) {
			var senders sync.WaitGroup
			for range count {
				random := rand.New(rand.NewPCG(c.injector.Random.Uint64(), 0))
				senders.Go(func() { c.run.SendUpdate(random) })
			}
			senders.Wait()
		}
		sendUpdates := func(count int) {
			sendBurst(count)
			// The updates are then published, and that version is observed.
			time.Sleep(2 * config.DefaultEpochInterval)
		}
		listGroups := func() []api.Group { return require.Value(c.admin.ListGroups(t.Context())).Groups }
		// A large first epoch would scatter each community over many initial groups.
		for count := 5; count <= burstUpdateCount; count *= 2 {
			sendUpdates(count)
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
			if err != nil {
				t.Logf("attempt %d: %v", attempt, err)
				continue
			}
			sendUpdates(0)
			groups := listGroups()
			if !slices.ContainsFunc(groups, func(group api.Group) bool { return group.ID == parent && group.UnreleasedUpdateCount > 0 }) {
				continue
			}
			child := slices.MaxFunc(groups, func(left, right api.Group) int { return cmp.Compare(left.ID, right.ID) }).ID
			sendUpdates(burstUpdateCount)
			if slices.ContainsFunc(listGroups(), func(group api.Group) bool {
				return group.ID == child && group.AppliedUpdateCount > group.UnreleasedUpdateCount
			}) {
				splitCount++
			}
		}
		// The check "releases" fails without an observation, and three splits can end before any trial has passed.
		passedVersions, firstVersion := map[uint64]bool{}, require.Value(c.admin.ListGroups(t.Context())).Version
		for attempt := 0; attempt < maxAttemptCount && len(passedVersions) < minPassedTrialCount; attempt++ {
			// A release is observed only by a check-in at its version, so every epoch needs some.
			sendBurst(burstUpdateCount / 2)
			time.Sleep(config.DefaultEpochInterval)
			for _, group := range listGroups() {
				if trial := group.Release.LastTrial; trial != nil && trial.Verdict == "passed" && trial.Version > firstVersion {
					passedVersions[trial.Version] = true
				}
			}
		}
		if len(passedVersions) < minPassedTrialCount {
			t.Errorf("trials passed at %d versions after the splits, expected %d; the groups are %s",
				len(passedVersions), minPassedTrialCount, require.Value(json.Marshal(listGroups())))
		}
		if c.checkHistory(t); splitCount < expectedSplitCount {
			t.Errorf("%d children released while their parents had buffered updates, expected %d", splitCount, expectedSplitCount)
		}
	})
}
