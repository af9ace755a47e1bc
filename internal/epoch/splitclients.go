package epoch

import (
	"context"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/catalog"
)

// FindSplitClients returns the group of each sampled client whose signature belongs to one that was created after its last update.
// The ledger has such a client under the parent of the split. Each voter has a part of the sample, so one that fails is left out.
func (r *Runner) FindSplitClients(ctx context.Context, state *catalog.State) map[grouping.ClientKey]uint64 {
	groups, sampledEpochs := map[grouping.ClientKey]uint64{}, map[grouping.ClientKey]uint64{}
	var lastCreatedVersion uint64
	for _, group := range state.Groups {
		lastCreatedVersion = max(lastCreatedVersion, group.CreatedVersion)
	}
	for _, node := range state.View.Control.Voters {
		records, err := r.fetchStoredSamples(ctx, node)
		if err != nil {
			r.Logger.Warn("cannot read the stored samples of a node", "peer", node, "error", err)
		}
		for _, record := range records {
			client, _ := r.findSampledClient(state, record)
			if client == nil || client.Epoch > lastCreatedVersion || record.Epoch < sampledEpochs[grouping.ClientKey(record.Client)] {
				continue
			}
			signature, err := decodeSignature(record.Signature, state.Task.SignatureSize)
			if err != nil {
				continue
			}
			key, id := grouping.ClientKey(record.Client), state.Pool.AssignClient(signature, state.View.ResolveFormerGroup(client.FormerGroup)).Group
			if sampledEpochs[key], groups[key] = record.Epoch, id; state.Groups[id].CreatedVersion < client.Epoch {
				delete(groups, key)
			}
		}
	}
	return groups
}
