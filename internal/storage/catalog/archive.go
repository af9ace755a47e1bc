package catalog

import (
	"context"
	"maps"

	"github.com/acfl/acfl/internal/learn/engine"
)

const (
	// Smaller models take little space, and are released so often that their fragments would cost much traffic.
	minArchivedModelBytes = 1 << 20
	// With fewer voters a fragment is a whole copy.
	minArchivingVoterCount = 5
)

// ArchiveFormerModels returns group, the result of stepping the group id of state, with a dispersed copy in place of each model that clients could
// download in state and that only the owner will read from now on. A group keeps up to a dozen of them, each whole on every node otherwise.
// The copy has another digest, so the whole ones are collected by the usual rule, and only after the fragments are durable.
func (b *Batch) ArchiveFormerModels(ctx context.Context, state *State, id uint64, group *engine.Group) (*engine.Group, error) {
	if group == nil || 4*state.Layout.ParameterCount < minArchivedModelBytes || len(state.View.Control.Voters) < minArchivingVoterCount {
		return group, nil
	}
	archived := *group
	archived.Vectors = maps.Clone(group.Vectors)
	wasDownloadable, isDownloadable := indexDownloadableDigests(state.Groups[id]), indexDownloadableDigests(group)
	for name, vector := range group.Vectors {
		if stored, _ := vector.(blobVector); wasDownloadable[string(stored.digest)] && !isDownloadable[string(stored.digest)] {
			values, err := stored.ReadValues(ctx)
			if err != nil {
				return nil, err
			}
			archived.Vectors[name] = blobVector{store: stored.store, digest: b.addBlob(encodeVector(archivedVectorHeader, values))}
		}
	}
	return &archived, nil
}

func indexDownloadableDigests(group *engine.Group) map[string]bool {
	digests := map[string]bool{}
	for _, name := range group.ListDownloadableNames() {
		if stored, isStored := group.Vectors[name].(blobVector); isStored {
			digests[string(stored.digest)] = true
		}
	}
	return digests
}
