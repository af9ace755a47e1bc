package node

import (
	"fmt"
	"math"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/testutil/require"
)

const protectedMarker = testParameterCount - 1

// privateHistory is what a run decides, apart from the noise.
type privateHistory struct {
	// decisions has the held groups of each seal, the version of each release, and the events.
	decisions []string
	// sums has the exact sum of each group's contributions.
	sums map[uint64][]float32
}

// runPrivateHistory uploads observerCount updates to each of two groups between the end of a window and its release.
// The protected client then uploads to protectedCommunity, unless that is negative.
func runPrivateHistory(t *testing.T, observerCount, protectedCommunity int) (history privateHistory) {
	const interval = 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNodes(func(o *Options) { o.EpochInterval, o.StepBytes, o.Grouping.InitialSeeds = interval, 1<<30, 4 })
		c.formatNodes()
		c.startNodes()
		definition := encodePrivateTask(testParameterCount, &api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6})
		var err error
		c.task, _, err = c.nodes[1].CreateTask(c.ctx, c.taskName, definition, api.WithAudit)
		require.NoError(c, err)
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		c.closeWindows(1)
		// The seeds are random, so a group is known by its community.
		groups := map[uint64]uint64{}
		for marker := range 2 * observerCount {
			groups[uint64(marker%2)] = c.contributeUpdate(1, marker%2, marker).Group
		}
		if protectedCommunity >= 0 {
			c.contributeUpdate(1, protectedCommunity, protectedMarker)
		}
		node := c.getCoordinator(1)
		for range 3 {
			epoch := node.Ledger.GetView().GetOpenEpoch()
			view := require.Value(node.Ledger.WaitForView(c.ctx, func(view *ledger.View) bool { return view.Catalog.Version >= epoch }))
			state := require.Value(node.Catalog.Load(c.ctx, view))
			for community := range uint64(len(groups)) {
				group := groups[community]
				history.decisions = append(history.decisions, fmt.Sprintf("version %d, community %d: first held epoch %d, release %d",
					epoch, community, view.FindSeed(group).FirstHeldEpoch, state.Pool.GetSeed(group).GetState().Aggregator.ReleaseVersion))
			}
		}
		c.closeWindows(1)
		c.flushEpoch(1)
		for _, event := range require.Value(node.ListEvents(c.ctx, api.EventQuery{})).Events {
			history.decisions = append(history.decisions, fmt.Sprintf("version %d: %s", event.Version, event.Type))
		}
		history.sums = map[uint64][]float32{}
		for community, group := range groups {
			history.sums[community] = c.readWorkingModel(group)
		}
	})
	return history
}

func TestProtectedClientChangesOnlyItsOwnContribution(t *testing.T) {
	const observerCount, maxContribution, roundingError = 4, 1, 1e-4
	baseline := runPrivateHistory(t, observerCount, -1)
	for protectedCommunity := range 2 {
		neighbor := runPrivateHistory(t, observerCount, protectedCommunity)
		if !reflect.DeepEqual(neighbor.decisions, baseline.decisions) {
			t.Errorf("with a client in community %d the decisions are %q, and without it %q",
				protectedCommunity, neighbor.decisions, baseline.decisions)
		}
		for community, sum := range neighbor.sums {
			for marker, value := range sum {
				difference := float64(value - baseline.sums[community][marker])
				isOwn := marker == protectedMarker && community == uint64(protectedCommunity)
				if isOwn && (difference <= 0 || difference > maxContribution) || !isOwn && math.Abs(difference) > roundingError {
					t.Errorf("a client in community %d changes index %d of the sum of community %d by %g",
						protectedCommunity, marker, community, difference)
				}
			}
		}
	}
}
