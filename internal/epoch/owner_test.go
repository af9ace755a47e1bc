package epoch

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/epoch/epochpb"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/testutil/require"
)

// The runner has no transport and the epoch no plan, so the seed cannot be stepped again.
func TestRepeatedAttemptReusesAStepOnlyForTheSameVoters(t *testing.T) {
	step := seedStep{&ledgerpb.Seed{Id: 1}, &ledgerpb.Tally{Group: 1, AppliedCount: 2}, &atomic.Pointer[catalog.Batch]{}, []uint64{1, 2, 3}}
	sealed, seeds := &sealedEpoch{steps: map[uint64]seedStep{1: step}}, []uint64{1}
	reply := require.Value(new(Runner).advanceChunk(t.Context(), sealed, &epochpb.AdvanceSeedsRequest{Voters: step.voters}, seeds, nil))
	if !slices.Equal(reply.Seeds, []*ledgerpb.Seed{step.record}) || !slices.Equal(reply.Tallies, []*ledgerpb.Tally{step.tally}) {
		t.Errorf("the reply is %v, expected the earlier step", reply)
	}
	if _, remainingSeeds := sealed.findSteps(seeds, []uint64{1, 2, 4}); !slices.Equal(remainingSeeds, seeds) {
		t.Errorf("seeds %v remain for other voters, expected %v", remainingSeeds, seeds)
	}
}
