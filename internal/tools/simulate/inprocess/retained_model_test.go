package inprocess

import (
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestMergedCommunityKeepsTrainedModelThroughOutageOrPause(t *testing.T) {
	for name, isPaused := range map[string]bool{"outage": false, "pause": true} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			successor, merged := f.addCommunity(f.drawPoint(nil, 1), 30, 30), f.addCommunity(f.drawPoint(nil, 1), 12, 12)
			f.trainUntilGrouped(successor, merged)
			f.runRounds(10, 1, successor, merged)
			var activeCommunities []*fleetCommunity
			if isPaused {
				require.Value(f.backend.Operate(t.Context(), api.Operation{Type: api.EventPause}))
				activeCommunities = []*fleetCommunity{successor, merged}
			}
			require.Value(f.backend.Operate(t.Context(), api.Operation{
				Type: api.EventMerge, Group: f.findGroup(merged), Successor: f.findGroup(successor),
			}))
			f.runRounds(6, 24, activeCommunities...)
			requireBetterThanLocalOnly(t, f.measureError(merged))
			// The default retire_after_s is 7 days.
			f.runRounds(2, 24, activeCommunities...)
			requireBetterThanLocalOnly(t, f.measureError(merged))
		})
	}
}
