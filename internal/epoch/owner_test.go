package epoch

import (
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The runner has no transport and the epoch no plan, so the seed cannot be stepped again.
func TestRepeatedAttemptReusesAStepOnlyForTheSameVotersAndStamp(t *testing.T) {
	step := seedStep{stepResult{
		record: &ledgerpb.Seed{Id: 1}, tally: &ledgerpb.Tally{Group: 1, AppliedCount: 2},
	}, &atomic.Pointer[catalog.Batch]{}, []uint64{1, 2, 3}, 0}
	sealed, seeds := &sealedEpoch{steps: map[uint64]seedStep{1: step}}, []uint64{1}
	reply := require.Value(new(Runner).advanceChunk(t.Context(), sealed, &epochpb.AdvanceSeedsRequest{Voters: step.voters}, nil, seeds))
	if !slices.Equal(reply.Seeds, []*ledgerpb.Seed{step.record}) || !slices.Equal(reply.Tallies, []*ledgerpb.Tally{step.tally}) {
		t.Errorf("the reply is %v, expected the earlier step", reply)
	}
	for _, request := range []*epochpb.AdvanceSeedsRequest{{Voters: []uint64{1, 2, 4}}, {Voters: step.voters, Stamp: 1}} {
		if _, remainingSeeds := sealed.findSteps(seeds, request); !slices.Equal(remainingSeeds, seeds) {
			t.Errorf("seeds %v remain for %v, expected %v", remainingSeeds, request, seeds)
		}
	}
}

func TestOwnerAdvancesReleasedGroupsFirst(t *testing.T) {
	parsed := sumTestSlice(t, 0, testUpdateCount).sealed.state.Task
	state := engine.NewState(grouping.DefaultConfig(), engine.GetLayout(parsed), engine.Values(parsed.InitialParameters), 1)
	// Only group 3 has enough clients for a release.
	var updates []grouping.Update
	for index, group := range []uint64{1, 2, 3, 3, 3, 3, 3, 3} {
		updates = append(updates, grouping.Update{
			Client:  grouping.ComputeClientKey(strconv.Itoa(index)),
			Outcome: grouping.Outcome{Group: group}, Balance: grouping.BalanceOne, DeltaNorm: 1,
		})
	}
	sealed := &sealedEpoch{plan: state.PlanEpoch(updates, nil, 0), changedBytes: map[uint64]int{
		1: maxChunkBytes, 2: maxChunkBytes, 3: maxChunkBytes,
	}}
	if chunks, expected := sealed.splitIntoChunks([]uint64{1, 2, 3}), [][]uint64{{3}, {1}, {2}}; !slices.EqualFunc(chunks, expected, slices.Equal) {
		t.Errorf("the chunks are %v, expected %v", chunks, expected)
	}
}
