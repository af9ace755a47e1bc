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

// ArchiveFormerModels returns group, a result of stepping state, with a dispersed copy in place of each model that clients could
// download in state and that only the owner will read from now on. A group keeps up to a dozen of them, each whole on every node otherwise.
// The copy has another digest, so the whole ones are collected by the usual rule, and only after the fragments are durable.
func (b *Batch) ArchiveFormerModels(ctx context.Context, state *State, group *engine.Group) (*engine.Group, error) {
	if group == nil || 4*state.Layout.ParameterCount < minArchivedModelBytes || len(state.View.Control.Voters) < minArchivingVoterCount {
		return group, nil
	}
	archived := *group
	archived.Vectors = maps.Clone(group.Vectors)
	for name, vector := range group.Vectors {
		if stored, _ := vector.(blobVector); stored.isDownloadable && !engine.IsDownloadable(name) {
			values, err := stored.ReadValues(ctx)
			if err != nil {
				return nil, err
			}
			archived.Vectors[name] = blobVector{store: stored.store, digest: b.addBlob(encodeVector(archivedVectorHeader, values))}
		}
	}
	return &archived, nil
}
