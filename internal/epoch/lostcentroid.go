package epoch

import (
	"context"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/review"
	"github.com/acfl/acfl/internal/storage/catalog"
	"github.com/acfl/acfl/internal/storage/sample/samplepb"
)

const centroidResetEvidence = `{"centroid_reset":true}`

// addCentroidEvents adds an event for each group whose lost centroid the epoch resets.
func (e *editor) addCentroidEvents() {
	for _, record := range e.publish.Seeds {
		if !record.Spare && slices.Contains(e.resetSeedIDs, record.Id) {
			e.addEvents(engine.Event{Type: api.EventDiscard, ByOperator: true, Group: record.Id, Evidence: []byte(centroidResetEvidence)})
		}
	}
}

// estimateCentroids moves each group of resetSeedIDs among the mutable seeds to the stored samples of its clients.
// Those clients would leave a random centroid, and lose the group's model.
func (d *driver) estimateCentroids(ctx context.Context, state *catalog.State, seeds []*grouping.Seed, resetSeedIDs []uint64) {
	if len(resetSeedIDs) == 0 {
		return
	}
	signatures := d.fetchSignatures(ctx, state)
	for _, seed := range seeds {
		if err := state.Pool.ReplaceLostCentroid(seed, review.EstimateLostCentroid(signatures[seed.ID])); err != nil {
			d.Logger.Warn("cannot estimate a lost centroid", "group", seed.ID, "error", err)
		}
	}
}

// fetchSignatures returns the latest stored signature of each sampled client, by its live group.
func (d *driver) fetchSignatures(ctx context.Context, state *catalog.State) map[uint64][][]float32 {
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
	signatures := map[uint64][][]float32{}
	for _, record := range latestRecords {
		if id := state.View.ResolveGroup(record.Group).GetId(); d.findSampledClient(state, record) != nil {
			if signature, err := decodeSignature(record.Signature, state.Task.SignatureSize); err == nil {
				signatures[id] = append(signatures[id], signature)
			}
		}
	}
	return signatures
}

// revertCentroidResets gives the seeds e.resetSeedIDs their stored centroids again, and reports true, if the epoch has rejected every operation.
// It does nothing after an erasure, since the former state can refer to the erased client.
func (e *editor) revertCentroidResets() (isReverted bool, err error) {
	isAccepted := func(outcome *ledgerpb.Outcome) bool { return outcome.Rejection == "" }
	if len(e.resetSeedIDs) == 0 || len(e.sealed.erasedClients) > 0 || slices.ContainsFunc(e.publish.Outcomes, isAccepted) {
		return false, nil
	}
	for _, record := range e.publish.Seeds {
		if former := e.sealed.view.FindSeed(record.Id); slices.Contains(e.resetSeedIDs, record.Id) {
			if record.State, err = grouping.RevertCentroidReset(record.Id, record.State, former.State); err != nil {
				return false, err
			}
			record.Centroid = former.Centroid
		}
	}
	e.publish.Events = slices.DeleteFunc(e.publish.Events, func(event *ledgerpb.Event) bool { return string(event.Evidence) == centroidResetEvidence })
	return true, nil
}
