package inprocess

import (
	"fmt"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The first community is alone until the initial groups are merged. The others lie on both sides of it.
func TestCollinearCommunitiesAreSplit(t *testing.T) {
	for _, communityCount := range []int{3, 4, 5, 7} {
		t.Run(fmt.Sprint(communityCount), func(t *testing.T) {
			f := newFleet(t)
			middle, direction := f.addCommunity(f.drawPoint(nil, 1), 40, 40), f.drawPoint(nil, 2*localOnlyError)
			communities := []*fleetCommunity{middle}
			for _, position := range []float32{1, -1, 2, -2, 3, -3}[:communityCount-1] {
				optimum := slices.Clone(middle.optimum)
				tensor.Axpy(position, direction, optimum)
				communities = append(communities, f.addCommunity(optimum, 40, 40))
			}
			f.trainUntilGrouped(middle)
			f.runRounds(6, 6, communities...)
			eventCount := len(f.backend.events)
			f.runRounds(6, 6, communities...)
			for _, community := range communities {
				requireBetterThanLocalOnly(t, f.measureError(community))
			}
			require.True(t, len(f.backend.state.Groups) == communityCount, "there are %d groups", len(f.backend.state.Groups))
			for _, event := range f.backend.events[eventCount:] {
				require.True(t, event.Child == 0 && event.Successor == 0,
					"the last 6 rounds have a %s of group %d", event.Type, event.Group)
			}
		})
	}
}
