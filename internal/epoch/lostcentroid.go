package epoch

import (
	"context"
	"errors"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/review"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/sample/samplepb"
)

// estimateCentroids moves each group of state.ResetSeedIDs among the mutable seeds to the stored samples of its
// clients, or else to the anchor of its head.
// Those clients would leave a random centroid, and lose the group's model.
func (d *driver) estimateCentroids(ctx context.Context, state *catalog.State, seeds []*grouping.Seed) {
	if len(state.ResetSeedIDs) == 0 {
		return
	}
	signatures := d.fetchSignatures(ctx, state)
	for _, seed := range seeds {
		if !slices.Contains(state.ResetSeedIDs, seed.ID) {
			continue
		}
		var err error
		estimate := review.EstimateLostCentroid(signatures[seed.ID])
		if group := state.Groups[seed.ID]; estimate == nil && group != nil {
			estimate, err = group.ReadAnchor(ctx)
		}
		if err := errors.Join(err, state.Pool.ReplaceLostCentroid(seed, estimate)); err != nil {
			d.Logger.Warn("cannot estimate a lost centroid", "group", seed.ID, "error", err)
		}
	}
}

// fetchSignatures returns the latest stored signature of each sampled client, by its live group.
func (d *driver) fetchSignatures(ctx context.Context, state *catalog.State) map[uint64][]review.Sample {
	latestRecords := map[string]*samplepb.Record{}
	for _, node := range d.listReachableVoters() {
		records, err := d.fetchStoredSamples(ctx, node)
		if err != nil {
			d.Logger.Warn("estimating the lost centroids without a node's samples", "peer", node, "error", err)
		}
		for _, record := range records {
			if record.Epoch >= latestRecords[string(record.Client)].GetEpoch() {
				latestRecords[string(record.Client)] = record
			}
		}
	}
	signatures := map[uint64][]review.Sample{}
	for _, record := range latestRecords {
		// A client whose record cannot be read may be erased.
		if client, _ := d.findSampledClient(state, record); client != nil {
			id := state.View.ResolveGroup(record.Group).GetId()
			if signature, err := decodeSignature(record.Signature, state.Task.SignatureSize); err == nil {
				update := grouping.Update{Client: grouping.ClientKey(record.Client)}
				signatures[id] = append(signatures[id], review.Sample{Update: update, Signature: signature})
			}
		}
	}
	return signatures
}
