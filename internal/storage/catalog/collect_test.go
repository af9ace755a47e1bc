package catalog

import (
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/payload"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A sealed epoch can stall for longer than collectionInterval.
func TestPayloadOfEveryUnpublishedUpdateIsLive(t *testing.T) {
	const version = 10
	var updates []*ledgerpb.Update
	for stamp := range uint64(version + 2) {
		updates = append(updates, &ledgerpb.Update{Stamp: stamp, Attempt: make([]byte, len(payload.Key{}.Attempt))})
	}
	for name, view := range map[string]*ledger.View{
		"sealed": {SealedUpdates: updates},
		"held":   {UnsealedBatches: []*ledgerpb.UpdateBatch{{Updates: updates}}},
	} {
		view.Control, view.Catalog = &ledgerpb.Control{}, &ledgerpb.Catalog{Version: version}
		live := ComputeLiveSet(view)
		for _, update := range updates {
			isLive := update.Stamp > live.Version-ledger.StampWindow || slices.Contains(live.HeldPayloads, GetPayloadKey(update))
			require.True(t, isLive, "the payload of the %s update with stamp %d is collected at version %d", name, update.Stamp, version)
		}
	}
}
